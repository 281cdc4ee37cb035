# A read user's write inside `EVAL_RO` was refused, but not logged or counted

- **Found by** a model tester of access control, on real processes.
- **Cause.** The rule of read-only scripts refused the command before the user's grant was checked.
- **Fix.** It counts as a denial if the user may not write. The reply is still that of Valkey.
- **Test.** `testComputedKeys` in the gateway's tests of authorization.
