# An aggregator drops the results of writes, so GETDEL loses values

- **Found by** a model tester of Redis clients, on real processes.
- **Trigger.** Two gateways use aggregators. One sends 48 `GETDEL`s of 1 MB to four groups through the other, and receives nothing for 200 ms.
- **Symptom.** In 4 of 4 bursts, 2 to 9 got `UNKNOWN ... the group no longer stores the result of the write`, so no client got their values. Without aggregators all 48 succeeded (4 of 4).
  It also happened in 3 of 7 bursts of 64 to 112 without any fault, on a busy host, and only on forwarded groups.
- **Cause.** `gatewayLink.addResponses` drops responses once 8 MiB are queued for their gateway, which then resends the requests. A group stores only 4 MiB of results for that.
  A direct connection queues 128 MiB. The limit of 4 MiB is stated, but here the product causes the resend itself.
- **Status.** Open. Possible fixes: send a write that returns a value directly, or drop only the responses of reads.
- **Test.** `TestAggregatorKeepsTheResultsOfWritesDuringAShortStall`, marked as expected to fail. It shows the drop, so a fix by the first way needs another test.
