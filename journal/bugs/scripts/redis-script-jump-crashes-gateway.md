# A valid script killed the gateway, or skipped its writes

- **Found by** a model that tested the Redis protocol.
- **Symptom.** A loop whose body began with `if false then` ended the process, or replied OK without its writes.
- **Cause.** gopher-lua's compiler sent the loop's backward jump to an unrelated instruction. Its `PCall` then panicked in its own recovery.
- **Fix.** Package `script/lua` takes only the syntax tree from gopher-lua, and turns each node into a closure. It has no registers and no jumps. Its tables have the layout of Valkey's, so `#` of an array with gaps and the order of `pairs` match. The rewriting of the tree is gone. Any other panic stops the script with nothing applied, and discards its sandbox.
- **Test.** `TestScriptsMatchARealServer`, `TestGeneratedProgramsMatchARealServer` (the old code failed at seed 2), `TestDefectStopsTheScriptAndDiscardsItsSandbox`.
- **Cost.** About 1,800 lines to maintain. `goto`, which Lua 5.1 lacks, is now a syntax error. Speed was not compared.

More rewriting, or another bytecode generator, would have kept gopher-lua's tables and virtual machine, which had four of the bugs.

Wrong guesses: the first tables used the string hash of Lua 5.1, but Valkey 9.1 orders keys as MurmurHash3 does. The generator's
loops with a fourth expression (`in next, t, nil, x`) differed at one seed in 2,189, where Valkey's trace left a `while` loop whose
condition still held. We took that for a defect of Lua 5.1's compiler, and the generator no longer writes that form.

Still different: the trigonometric functions are Go's, and were not compared in their last digit.
