# Plain increments of shared counters fail if their connection also carries scripts or MGETs

- **Found by** a model tester of Redis clients, on real processes.
- **Trigger.** Multiplexed connections, as of ioredis, on two or more gateways mix plain `INCR`s of shared counters with scripts or `MGET`s.
- **Symptom.** At 2,000 requests a second, up to 85% of their commands fail, far below the capacity. Send the `INCR`s on their own connection.
- **Cause.** After eight dependencies each plain command becomes a job. An `INCR`, which cannot conflict at its group, becomes a read and a put under
  its revision, and conflicts with the rounds of every other gateway. The backlog keeps the combining on.
- **Status.** Open. A possible fix: commit the operation of a job as it is, if no script of the round needs its result. Ending the combining at a
  conflict would also do, but then the test belongs in package gateway.
- **Test.** `TestCombinedIncrementDoesNotConflictWithOtherIncrements`, marked as expected to fail.
