# A checkout script on two hot counters fails calls through many gateways

- **Found by** a model tester of transactions, on real processes.
- **Trigger.** 128 connections on 16 gateways run a script that writes a stock and a total on different groups, which the scheduler does not colocate.
- **Symptom.** Half of the calls failed on release 0.3.0, and 2% in the latest run. Release 0.2.0 fails almost none.
- **Cause.** Only the anchor is evaluated at the leader. The total is prepared on the condition of its revision, so the gateways' rounds fail each
  other, and delegation delays the reservation that would end that.
- **Status.** Open. A possible fix: keep a round in the gateway, with one reservation of both keys, once a prepared key has failed its runs.
- **Test.** `TestScriptsWriteTwoHotKeysOnDifferentGroups`, marked as expected to fail. The known issues list it as `scripts-on-two-hot-groups`.
