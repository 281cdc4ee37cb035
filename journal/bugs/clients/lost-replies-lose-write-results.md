# A gateway without memory, or a connection that ended, lost the values of applied writes

Fixed within the memory of a replica. The rest is open as `lost-replies-exceed-kept-results`.

- **Found by** a model reviewer of [the flow control of write results](write-results-have-no-flow-control.md), whose entry called it a limit, and shown on real processes.
- **Symptom.** Go clients of a gateway with `--memory-mib 64` deleted values of 1 MB with `ReturnPrevious`, and got `ErrResultExpired`. The keys were gone, and no client had the values. Slow links sufficed.
- **Cause.** Every hop assumed that a resend fetches a lost result, but a group stored only 4 MiB of them. And the flow control was for each session, so it did not bound what many clients of one gateway cause.

| Change | Test |
| --- | --- |
| Each replica keeps the unacknowledged results beyond those 4 MiB in memory, for a minute and up to an eighth of its store's budget (`dedup/overflow.go`). They change only responses, so no log entry or checkpoint differs | `TestEndOfAConnectionLosesNoDeletedValue`, `TestOverflowKeepsResultsAndChangesNoEncoding` |
| The leader's window of results covers all sessions of a connection | `TestSessionsOfAConnectionShareItsWindowOfResults` |
| A gateway sends no Go client's write with `ReturnPrevious` while unread results have a quarter of its budget, or seven eighths of that are in use. The client repeats it | `TestGatewayWhoseMemoryFillsLosesNoDeletedValue`, `TestManyPausedClientsOfAGatewayGetTheValuesOfTheirDeletes` |
| It drops a new result rather than close a connection with older ones, and sends no such write until the client has fetched that result, for up to 6 s | `TestDroppedResultOfASlowClientIsNotDisplaced` |
| Nor does it send one for a connection that has closed, whose rest it used to apply and discard. A model tester of the clients lost 40 of 40 values after a pause of a gateway, probably for this reason | `TestEndOfAConnectionToAGatewayLosesNoDeletedValue` |
| One entry returns at most 32 MiB to resends, which had no bound | `TestResendsInOneEntryHaveBoundedResults` |

Measured with one group and that gateway, on three busy cores:

| Clients | Bursts with a loss before (values in each) | After |
| --- | --- | --- |
| 30 with 4 deletes each, on links of 4 MB/s | 9 of 9 (3 to 59 of 120) | 0 of 8 |
| 100 with 2 deletes each, on links of 2 MB/s | 4 of 4 (34 to 57 of 200) | 0 of 4 |
| One with 24 deletes, whose connection is reset once | 7 of 7 (9 to 23 of 24) | 0 of 8 |

An aggregator still drops responses when its memory is full. The resend then finds them as after a reset; that path was not run on real processes.

**Cost.** Up to 32 MiB of a default node's memory, and one more copy of each such result on every replica. While a gateway is short of memory, writes with `ReturnPrevious` wait, and fail as overloaded at half of their timeout, [also those of other clients](unread-results-block-other-clients.md).
The first of those bursts took 2.4 to 5.0 s instead of 1.4 to 2.4 s.

| Option | Why not |
| --- | --- |
| No wait for the fetch of a dropped result | Built. 4 of 8 bursts still lost one or two values: a slow client reads the notice of a drop a second late, and the others' results displace its own meanwhile |
| A window of 4 MiB for resends | Built. New writes of the same entries displaced the results that waited for their turn, and 4 of 24 were lost (simulated) |
| Never drop a result in the gateway | Its memory would grow with the number of groups |
| Refuse writes while a replica's kept results fill their memory | A client acknowledges a result only with its next request, so a few dozen that delete one value each would stop all others |

## Still open

A replica keeps the results only in memory, and the oldest go first. So a value is lost if more than that memory of unacknowledged results follows it before the resend arrives,
or if its route moves or its new leader has restarted in between. That needs a lost connection, or more large results in flight at once than a gateway or an aggregator has free memory for.
A complete fix must store each result until its client has acknowledged it, and so needs a new log format and acknowledgements for each group.
`TestEndOfManyConnectionsLosesNoDeletedValue` is expected to fail.
