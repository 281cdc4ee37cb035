# A new group refused repeats inside the retention

- **Found by** a model that tested handoffs.
- **Symptom.** With a retention of 24 h, a write whose first attempt began before a group was added got
  `ErrRetentionExceeded` there ten minutes later.
- **Cause.** A group starts with the default retention. Its first settings looked like a raise, so it noted that earlier
  writes had only ten minutes, although it had never owned a key.
- **Fix.** From cluster version 3, a group without routes notes nothing. It applies the settings of a directive before
  that directive's routes.
- **Test.** `TestNewGroupAcceptsAttemptsFromBeforeItsCreation`.
- **Cost.** A directive with new settings takes one more commit.
