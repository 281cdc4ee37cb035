# consensus-inbound-blocked-replica-keeps-vote

A model that tested the running programs found it. A replica that accepted no connection kept its vote.

**Cause.** Its own queries counted as contact.

**Fix.** Only answers count, once a leader has led for 5 s.

**Test.** `TestReplicaThatAnswersNoRequestIsDemoted`, which fails without the fix. The original reproduction passes.

**Cost.** None known.
