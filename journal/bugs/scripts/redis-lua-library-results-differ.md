# Seven Lua operations differed from Valkey's

- **Found by** a model that tested the Redis protocol.
- **Symptom.** `%`, `bit.tobit`, `table.maxn`, `math.log10`, the argument of an `xpcall` handler, and `table.remove` during `pairs` gave other values.
- **Cause.** They used Go's or gopher-lua's definitions.
- **Fix.** Each follows Lua's definition. The search for the same mistake also changed `^`, `exp`, `log` (correctly rounded), `table.sort` (the order of ties), `modf`, `min`, `max`, the shifts, and the formats `%x` and `%c`.
- **Test.** `TestScriptsMatchARealServer`.
- **Cost.** `^`, `exp` and the logarithms compute about 100 bits.
