# Unusual numerals differ from Valkey

- **Found by** a model that compared 12,915 scripts with Valkey 9.1.
- **Symptom.** `%c` from 2^31, `%x`, `%o` and `%u` from 2^64, and `bit.tobit('nan')` gave other results.
- **Cause.** C leaves those conversions undefined, and Go's NaN has a payload.
- **Fix.** They follow Valkey on amd64.
- **Open, and not tried.** A numeral of over 400 bytes is no number, which bounds the time of conversions. `cjson.decode` accepts `.5`, and refuses
  `nan` and `inf`. `string.format` accepts a sixth flag `0`. The signs of some computed NaNs differ.
- **Tests.** `TestConversionsOfNumbersThatAreOutOfRange`. `TestUnusualNumeralsAreParsedAsInValkey` is expected to fail.
- **Cost.** None.
