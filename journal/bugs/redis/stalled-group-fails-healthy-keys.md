# While one group is down, a multiplexed connection's commands on healthy groups fail

- **Found by** a model tester of Redis clients, on real processes.
- **Trigger.** One group is down, and a Redis connection with automatic pipelining, as of ioredis, repeats keys of it.
- **Symptom.** With one of three groups paused, 1,186 to 3,656 of 8,000 commands on the other two timed out.
- **Cause.** `waitForKeys` blocks the whole connection for each key that an earlier batch still has. These waits count towards the timeout of all
  later input.
- **Status.** Open. A possible fix: submit the batch's other commands, and let each waiting one follow its own blocker.
- **Test.** `TestBusyKeyOfAStalledGroupDelaysNoOtherKey`, marked as expected to fail.
