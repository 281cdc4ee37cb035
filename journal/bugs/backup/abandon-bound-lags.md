# The retention bound of an abandon took effect late

- **Found by** a model that tested restores on real processes.
- **Symptom.** After `restore --abandon`, a repeat with `WithFirstAttempt` applied again if its first attempt was less than 3.6 s old.
- **Cause.** A group forgets records by buckets of 3.1 s, with a margin of 0.5 s. Until then it took a missing record as proof that the write was new.
- **Fix.** The abandon waits 4 s after the last group has the bound. An immediate bound would need a new kind of log entry.
- **Test.** `TestAbandonBoundsRecentFirstAttemptsAndLaterBackups`.
- **Cost.** The command takes 4 s longer.
