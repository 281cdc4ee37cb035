# Eleven small differences from Valkey's Lua

- **Found by** a model that compared the new evaluator with Valkey 9.1.
- **Symptom.** The name `goto`, a comment that starts with `--[=` and a form feed were syntax errors. `table.foreach`,
  `table.foreachi`, `string.gfind` and `math.mod` were absent. `rawget(_G, name)`, `assert` under `pcall`, `math.random` of a
  large bound, a bad surrogate pair in `cjson.decode` and some flags of `string.format` gave other results.
- **Cause.** The parser's lexer differs from that of Lua 5.1. The libraries lacked those cases.
- **Fix.** `adaptSource` rewrites the three forms before the parser sees them. The libraries follow Valkey.
- **Test.** `TestScriptsMatchARealServer` has a script for each.
- **Cost.** One more pass over the source of each script that is compiled.
