# A leader that loses full-size packets commits nothing and never steps down

- **Found by** a model tester of replication, on real processes.
- **Trigger.** The leader's switch port or tunnel has a smaller MTU than its machine.
- **Symptom.** The leader logged a timed-out transfer every 1.2 s, and still led after 30 s.
- **Cause.** A transfer waits until the successor has the whole log, over the broken link. A leader steps down only without heartbeat responses, which
  are small.
- **Status.** Open. A possible fix: step down once the oldest uncommitted entry has had no acknowledgement for seconds, or after two failed transfers
  while impaired.
- **Test.** `TestLeaderThatLosesLargePacketsIsReplaced`, marked as expected to fail.
