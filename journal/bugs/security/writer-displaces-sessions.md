# A writer within its rate displaces the sessions of other users

- **Found by** a model that [audited the limits of access control](../../design/limits-and-bugs-of-access.md), in a simulation of one leader.
- **Symptom.** A user with one prefix and a rate of 5,000 opens a session for each write. After 100,000, another user's retry finds its session expired, so its outcome is unknown. Nothing applies twice.
- **Cause.** A group keeps 100,000 [sessions](../../design/sessions.md) of all users together, and forgets the oldest. A new session costs no more of a rate than any write.
- **Fix.** Open. One floor stands for all forgotten sessions, and the log has no users, so a quota needs another format of both.
  A surcharge for a new session would only raise the rate that it takes, and would throttle a service that restarts many clients.
- **Tried, not kept.** A leader that refuses a user's sessions beyond 25,000, with no change of the log. It passed the test, but the same user then displaced the others with 100 sessions:
  sequences 64 apart and a constant watermark fill the table's 262,144 pages (simulated). Results have a third shared limit. A leader also sees no user behind a gateway, a new one would not know its predecessor's counts,
  and a service with more clients than the quota would be refused. A fix must charge all three limits to users in the replicated table.
- **Test.** `TestWriterWithinItsRateDisplacesNoSessionOfAnotherUser` is expected to fail.
