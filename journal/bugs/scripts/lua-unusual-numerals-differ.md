# Unusual numerals differ from Valkey

- **Found by** a model that compared 12,915 scripts with Valkey 9.1.
- **Symptom.** `%c` from 2^31, `%x`, `%o` and `%u` from 2^64, and `bit.tobit('nan')` gave other results.
- **Cause.** C leaves those conversions undefined, and Go's NaN has a payload.
- **Fix.** They follow Valkey on amd64.
- **Test.** `TestConversionsOfNumbersThatAreOutOfRange`.
- **Cost.** None.

## Parsing, and NaNs

- **Symptom.** A numeral of over 400 bytes was no number. `cjson.decode` accepted `.5`, and refused `nan`, `inf` and `0x10`. The source
  `0x1p4` was refused, and `1then` accepted. `string.format` accepted a sixth flag `0`. The NaNs of `math` had other signs.
- **Cause.** Strings, JSON and the source each had their own approximation of C's `strtod`. The limit of 400 bytes bounded the time of a
  library function with thousands of arguments.
- **Fix.** All three use one `strtod`, `CutNumber`. A long conversion checks the script's time, and counts as an allocation. `math` returns glibc's NaNs.
  Of 69,543 generated scripts, 1,235 differed from Valkey 9.1 before, and 5 do now.
- **Failed attempt.** `strconv.ParseFloat` for the whole numeral returned 0 for `0x1`, which has no exponent. Such numerals, and long ones, are normalized first.
- **Tests.** `TestUnusualNumeralsAreParsedAsInValkey`. `TestConversionsOfLongStringsAreLimited` replaces a test that required the old limit.
- **Cost.** A script that joins a numeral to a keyword, as in `1then`, no longer compiles. It never did in Valkey.
- **Open.** Three differences remain, which `TestPlatformDependentNumbersMatchValkey` expects:
  - The trigonometric and hyperbolic functions differ in the last bit: 8 of 36 random arguments did. Neither C nor Lua defines that bit, so
    Valkey's depends on its C library. Matching it needs a port of one release of glibc, which was not tried.
  - `math.fmod` of two different NaNs may return the other one. Neither "the first" nor "the second" matched glibc.
  - Lua 5.1 keeps one constant for `0` and `-0` in each function, so the first decides the sign of both. Here each has its own sign. Imitating
    that needs Lua's constant folding and order of constants, which was not tried.
