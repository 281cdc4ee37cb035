# Scripts with a syntax error compiled

- **Found by** a model that tested the clients, and one that compared 30,000 mutated scripts with Valkey 9.1.
- **Symptom.** `'\256'` gave the byte 0. `{1,,2}`, the statement `(f())`, and a call with a line break before its `(` ran. Valkey refuses all four.
- **Cause.** The parser's grammar is wider than Lua 5.1's, and its lexer truncates an escape to a byte.
- **Fix.** `tokenValidator` and the compiler refuse them. Of 90,000 mutated scripts, none that Valkey accepts is refused.
- **Wrong guess.** That Lua refuses every such line break. It accepts one after a name that starts a table's field.
- **Test.** `TestSyntaxErrorsOfLua51AreRefused`.
- **Cost.** Such a script no longer compiles.
- **The remainder.** Inside a table constructor, every name after a separator counted as the start of a field, so `{g(a, f` with `(1))}` on the next line
  still ran. An exact rule seemed to need a second parser. A stack of the open brackets and blocks suffices: a field starts only if the innermost is a brace.
  50,000 generated scripts agree with Valkey 9.1 (`TestLineBreaksBeforeCallsMatchARealServer`).
