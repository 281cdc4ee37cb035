# Four number conversions differed from Valkey's

- **Found by** a model that tried the bug reports of similar servers.
- **Symptom.** `INCRBYFLOAT` stored a sum above 1.8e308, and then refused it as invalid. In scripts, `math.randomseed` of a
  fraction, small and large numbers as arguments, and `tonumber` of long hexadecimal digits gave other results.
- **Cause.** `INCRBYFLOAT` added with the range of a long double, but parsed with that of a double. The Lua library used Go's
  conversions.
- **Fix.** `parseLongDouble` has the syntax and the range of `strtold`, hexadecimal included, and a sum beyond that range is an
  error. The [new evaluator](redis-script-jump-crashes-gateway.md) has Valkey's conversions.
- **Test.** `TestExecOutcomes/range_of_INCRBYFLOAT`, whose replies are those of Valkey 9.1, and `TestScriptsMatchARealServer`.
- **Cost.** None.
