# The first feed after an upgrade omitted the merged writes of a gateway without the catalog

- **Found by** a model tester of feeds, on real processes. A proxy held one upgraded gateway's connections to the catalog from just before the step to cluster version 5.
- **Symptom.** `feed create` followed the step, and that gateway ran pipelined `MULTI`, `INCR`, `EXEC` on one key. These acknowledged increments after the reader's cursor had no event (measured):

  | Upgrade from | Feed created after the step | Before the fix | After it |
  | --- | --- | --- | --- |
  | 0.3.0 | At once | 1,044 of 3,950, and 1,296 of 4,230 | 0 of 3,040, and 0 of 3,030 |
  | 0.3.0 | After 6 s | 0 of 3,790 | Not run |
  | 0.2.0 | After 6 s | 5,058 of 5,620 | 0 of 2,530 |

- **Cause.** The [lease](gateway-learns-version-late.md) had two gaps. A catalog without a feed raised the version at once, so a lease outlasted the step. And a gateway that knew version 3 needed no lease, so it merged for as long as it was cut off.
- **Fix.** Each version below 5 needs the lease. Each catalog node notes when it has applied the step, and a leader refuses the first feed as unavailable for 5 s after that, and while the step is proposed. The command repeats its request. A step also waits for the leases if its term has admitted a feed that may not be applied yet.
- **Rejected on paper.** Making every step wait would stop the merging of hot keys in the upgrades of clusters that never have a feed.
- **Cost.** A first `feed create` or archive within 5 s of the step waits for the rest of that time. At version 3, too, a gateway merges no writes from 5 s into an outage of the catalog.
- **Second fix.** A catalog node that started from a checkpoint or a snapshot with the step did not know its time, and admitted the feed 2.4 s early (simulated). It now counts the 5 s from that start, so a first feed also waits then.
- **Tests.** `TestFirstFeedWaitsForTheLeasesOfGateways`, `TestFirstFeedWaitsForTheLeasesAfterARestartFromACheckpoint`, `TestGatewayOfClusterVersion3MergesWritesOnlyUnderALease`.
