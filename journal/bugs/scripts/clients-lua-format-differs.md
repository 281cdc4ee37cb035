# Rare formats and NaNs differed from Valkey

- **Found by** a model that tested the clients, by comparing 34 scripts with Redis.
- **Symptom.** `string.format` gave other text for `%#x`, for `%s` or `%c` with a NUL byte, and for a `0` flag behind another flag.
  `tonumber('-nan')` was nil.
- **Cause.** Go's `fmt` and `strconv` stood in for C's `sprintf` and `strtod`.
- **Fix.** Those conversions pad and cut by themselves. Of 5,507 combinations of flags, widths, precisions, values and numerals, 317 differed
  from Valkey 9.1, and one does now: the literal `0x1p4` is a syntax error, so nothing applies.
- **Test.** The three lines that use `%#x`, `%c` and `nan` in `internal/access/script/testdata/scripts.txt`.
- **Cost.** As in Valkey, `%s` now ends a string of under 100 bytes at its first NUL.
