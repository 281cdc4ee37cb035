# A test required that a timeout wins over a later timer

Found by a model that read the tests for short timeouts. `TestAcceptClockWaitsForTheAnchorsWithoutAStep` then also failed under freezes of up to 2 s: `An error is expected but got nil`.

**Cause.** It gave a call that waits for 2 s a timeout of 0.5 s. After a freeze both have passed, and `select` chooses either.

**Fix.** A call that succeeds must have taken the whole delay. The test now requires that of its last call too.
