# After a step back of the cluster time, aborted IDs filled their table and stopped a group's transactions

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** After a step back and a minute of checkouts, each transaction with an anchor on one group failed as overloaded.

**Cause.** A floor replaces an aborted ID once it is 250 ms older than the log time. While that time stands still no ID ages, and each loan
that ends adds one.

**Fix.** From cluster version 5, a full table raises its floor anyway while the log time is ahead. Responses give a time above that floor, as
they do for the floor of sessions.

**Cost.** Each such raise aborts the transactions in progress, which start again.

**The next attempt.** A coordinator takes its time from the last response, which after an abort is that of a participant's discard. That time could stay
below the anchor's floor, so that the anchor refused each attempt. The attempt after an abort now starts no earlier than the time at the refusal. That bound
lasts for one attempt, because the refusing group may be too far ahead of the others.

**Tests.** `TestAbortedIDsNeverFillTheTableWhileTheLogTimeIsAhead` and `TestAttemptAfterAnAbortStartsAtTheTimeOfTheRefusal`.
