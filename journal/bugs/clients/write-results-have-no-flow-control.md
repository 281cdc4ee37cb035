# A receiver that stalled lost the large results of its writes

- **Found by** the model that fixed [the aggregator's drops](aggregator-drops-write-results.md), and narrowed by a model tester of that fix, on real processes.
- **Symptom.** A gateway without an aggregator sent 32 `GETDEL`s of 1 MB to one group with the default memory, and received nothing for 600 ms. In two of five bursts,
  26 and 11 got `UNKNOWN ... the group no longer stores the result of the write`. Their keys were deleted, and no client had the values.
- **Cause.** An entry ends once it has read 8 MiB of values, but the leader dispatched its other operations again at once, so one frame could cause any amount of results.
  And a `sendlimit.Limiter` closed a connection whose backlog had not shrunk for 250 ms, whatever was in it. A group stores only 4 MiB of results for resends.

| Change | Effect |
| --- | --- |
| The leader refuses the rest of an entry for each session that has 1 MiB of results in it | The refusal follows the results on every hop, also through an aggregator or a detour, so only a client that has read them sends the rest again |
| A gateway passes that refusal to a Go client whose connection is congested | The gateway does not resend for a stalled client |
| A backlog with 256 KiB of write results is kept for 6 s, and delays no read of another connection | It outlasts the default timeouts |
| While such backlogs have 4% of a node's memory, it [delays](waiting-write-delays-its-route.md) writes that return the previous value | They stay within the bound that writes had before |

No message or log entry has changed, so earlier clients get the same protection.

- **Result.** Measured with the same stall: none of 256 values was lost in eight bursts. Each took 0.8 to 1.2 s, including the stall.
- **Cost.** A round trip and a retry delay for each 8 MiB of one client's write results. Receivers that stall with 4% of a node's memory delay the `GETDEL`s and `SET ... GET`s of others on that group, for up to 6 s.
  Other writes pay an atomic load for each run of operations.
- **Limit.** The window is for each entry and group, so an aggregator or a gateway whose memory is already full can still drop a result. So can a connection that ends. That was [a further bug](lost-replies-lose-write-results.md).

| Option | Why not |
| --- | --- |
| Park the rest until the leader's socket has drained | An aggregator drains that socket for a stalled gateway |
| Apply a write only if its result fits in the 4 MiB that the group stores | That would survive a lost connection. But a session acknowledges results with one watermark for all groups, so one group's outage would stop the large results of all others |
| Weigh each such write as 1 MiB in flight | 32 small `GETDEL`s for each round trip |

**Tests.** `TestClientThatPausesGetsTheValuesOfItsDeletes`, `TestPausedClientOfAGatewayGetsTheValuesOfItsDeletes`, `TestWritesAfterLargeResultsWaitForAResend` and `TestUnreadWriteResultsAreBoundedAndDelayNoRead`.

**A second cause.** A model tester stopped a Go client of a gateway for 4 s, and it [lost 9 values in 1 of 14 stops](waiting-write-delays-its-route.md) (measured).

- **Cause,** found by reading and simulation; that stop was not traced. A gateway resends a write after 600 ms without a response. The leader refuses the first attempt, as the rest of an entry, and applies the second.
  At that refusal, `applyFinalRefusal` ended the call of a congested client although an attempt was open, so the gateway discarded the result. The client's resend found that the group no longer stores it.
- **Fix.** Such a call ends only if no attempt is open. **Cost:** until then, the gateway resends it for a stalled client.
- **Test.** `TestGatewayKeepsTheResultOfAResentWriteForAPausedClient` lost 8 of 24 values without the fix (simulated).
  On real processes, 0 of 16 stops lost a value, without the tester's pacing of the deletes. That is too few to show that this was the cause of the measured loss.
