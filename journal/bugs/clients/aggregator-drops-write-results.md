# An aggregator dropped the results of writes, so GETDEL lost values

- **Found by** a model tester of Redis clients, on real processes.
- **Trigger.** Two gateways use aggregators. One sends 48 `GETDEL`s of 1 MB to four groups through the other, and receives nothing for 200 ms.
- **Symptom.** In 4 of 4 bursts, 2 to 9 got `UNKNOWN ... the group no longer stores the result of the write`, so no client got their values. Without aggregators all 48 succeeded.
- **Common cause.** The package assumed that a resend is harmless. But a group stores only 4 MiB of results for resends, so a large result in transit may be the only copy.

| Cause | Change | Test |
| --- | --- | --- |
| An aggregator dropped responses from a backlog of 8 MiB on | It queues 120 MiB, about as a node does. All links share what exceeds 8 MiB | `TestAggregatorKeepsTheResultsOfWritesDuringAShortStall`, `TestStalledGatewaysShareTheBoundOfAnAggregatorsBacklog` |
| It dropped a response of over 5 MiB | It divides that between its results | `TestAggregatorDividesResponsesThatExceedAFrame` |
| Its own large writes made other gateways resend | Only forwarded requests count | `TestAggregatorsOwnBacklogFailsNoForwardedRequest` |
| A link was closed after 250 ms of silence, and the direct resend overtook the first result | The link is only avoided until 2 s. For half of its timeout, a call ignores the expired result of a resend | `TestResendsDiscardNoResultThatASilentAggregatorStillDelivers` |
| A node whose responses were queued behind those of others looked silent | Large frames of its aggregator count as progress | `TestNoRequestIsResentWhileItsAggregatorDeliversLargeResponses` |

Measured on four cores of a busy host, in runs of four bursts: with the first three changes 19 of 192 values were lost, and with the fourth too 17. A wait until the deadline instead of the fifth lost 5, and then none. With all five, none of 336 was lost in two runs.

- **Rejected.** Sending each write that may return a value directly includes every hold and transaction, which aggregators exist for. Dropping only the responses of reads needs state for each request, or a new field.
- **Cost.** Up to 120 MiB more in an aggregator, which [its budget now counts](aggregator-exceeds-memory.md). While large frames arrive, a failed leader behind that aggregator is detected up to 2 s later.
- **Limit.** Results of writes had no flow control on any path, which was [a later fix](write-results-have-no-flow-control.md). Weighing each such write as 1 MiB in flight would permit only 32 holds for each group.
