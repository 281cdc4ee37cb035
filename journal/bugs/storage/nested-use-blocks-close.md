# An export that overlaps the close of its store could deadlock

- **Found by** a model tester of the engine, by reading. 56 stops of real processes during exports did not hit it.
- **Cause.** `Store.Export` holds the engine's read lock and takes it again to fetch a record. A `Close` between the two waits for the first, and blocks the second.
- **Fix.** `BeginUse` only tries the lock. Nothing but `Close` holds it exclusively, so a failure means `ErrClosed`.
- **Test.** `TestNestedUseDoesNotDeadlockWithClose`.
