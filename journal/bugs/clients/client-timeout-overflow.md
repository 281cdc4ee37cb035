# The longest timeout expired at once

A model that tested the Go client found it. With `Config.Timeout` of `math.MaxInt64`, every operation timed out.

**Cause.** Only a context's deadline was bounded before its addition to the monotonic clock.

**Fix.** Both are bounded at 100 years.

**Tests.** `TestLongestTimeoutDoesNotOverflow`.

**Cost.** None.
