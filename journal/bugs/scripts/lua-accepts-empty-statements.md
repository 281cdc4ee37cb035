# Scripts with an empty statement compiled

- **Found by** a model that tested the clients.
- **Symptom.** `local a = 1;; return a` and `do ; end` ran. Valkey refuses both.
- **Cause.** The parser treats `;` as a statement. In Lua 5.1 it may only follow one.
- **Fix.** `adaptSource` refuses a semicolon that follows another or starts a block.
- **Test.** `TestSemicolonMustFollowAStatementOrAField`.
- **Cost.** Such a script no longer compiles.
