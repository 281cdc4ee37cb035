# stress-leader-changes-restart-rebuild

A model that tested the running programs found it. Each leader change restarted a rebuild.

**Cause.** A deposed leader closed its snapshot, and followers did not keep the log.

**Fix.** The stream continues, and every replica keeps the entries that the receiver asks for.

**Test.** `TestSnapshotContinuesAcrossLeaders`, which fails without the fix. The original reproduction passed, and now [ends before its trigger](../../measurements/promise-check.md#reproductions-of-earlier-bugs).

**Cost.** Followers keep a longer log during a rebuild.
