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

## Zeros, two NaNs and the last bit

All figures are measured against Valkey 9.1 with glibc 2.36 on amd64.

- **`math.fmod` of two NaNs.** Neither "the first" nor "the second" had matched. A table of six NaNs showed the rule of the x87 instruction: the larger
  payload, and of equal ones the positive.
- **`0` and `-0`.** Lua 5.1 keeps one constant for both in each function, so the first that it stores decides the sign. The compiler now folds what Lua
  folds, stores a constant left operand after the right one, and stores none for a condition. 50,000 generated scripts agree.
  - **Wrong guess.** That only constant expressions fold. `(f() or 1) and 0` is a constant after its call, so its negation folds too. The generator found it.
- **The last bit.** A port of glibc was not needed, and would copy one release's errors. Its trigonometric functions are almost correctly rounded, so these now
  compute about 100 bits and round once: none of 120,000 results differed from a reference of 200 bits. That would not suit the hyperbolic ones, of which
  glibc misrounds 14 to 26%. They use the usual identities in `expm1` instead.

| Function | Differences in 20,000 arguments, before | After | Time before | After |
| --- | --- | --- | --- | --- |
| `sin`, `cos`, `tan` | 4,564, 5,477, 6,493 | 23, 20, 49 | 9 to 13 ns | 0.4 µs, or 4.7 µs from 2^20 |
| `asin`, `acos`, `atan` | 6,520, 6,464, 4,396 | 30, 11, 31 | 6 to 17 ns | 0.4 to 0.5 µs |
| `sinh`, `cosh`, `tanh` | 5,453, 2,376, 2,454 | 16, 11, 5 | 11 to 19 ns | 17 ns to 0.6 µs |

In the first two rows, each remaining difference is a result that glibc does not round correctly. C leaves that bit to the library, so Valkey has no one answer.

- **Found on the way.** Among 50,000 generated programs, the handler of an `xpcall` could not run at the limit of nested calls. It now has Lua's reserve.
- **Tests.** `TestPlatformDependentNumbersMatchValkey`, `TestSignsOfZeroConstantsMatchARealServer`, `TestTrigonometricFunctionsMatchARealServer`,
  `TestHandlerRunsAtTheLimitOfNestedCalls`.
- **Cost.** The times above, and a map entry for each expression during a compilation. Constant expressions no longer run.
