# Version 2 of the wire format

**Problem.** Version 1 had no room. All eight bits of the option mask were taken, "is a write" and "is final" were comparisons of ordinals,
and peers needed equal versions. A frame named no group and a handshake no node, so a client that followed a stale address waited on another
group's leader indefinitely. A frame also held one session, so a gateway could not forward its clients' sessions.

| Decision | Alternative, and why not |
| --- | --- |
| A spare flag bit announces a second, variable-length mask | Making the mask itself a varint changes the meaning of its top bit. Version 1 log entries hold operations, so that would need a second decoder |
| New statuses take new numbers, and a table has their properties | Renumbering would change stored results |
| A frame is a concatenation of sections that each name their group and session | A frame header would save a few bytes a session, but a forwarder would have to decode and rebuild frames |
| A section starts with a fixed-width channel | A varint cannot be overwritten in place |
| Every response has its three stages at the node | A flag for sampled requests saves about five bytes. But a sender's linger needs the time at the node for every frame, and the node reads its clock once an entry anyway |
| A retry carries the age of its first attempt | A time would compare the caller's clock with log time |

Decoding a put is unchanged, except for one test of that flag bit.

**Stage latencies.** Clocks of different machines cannot be compared, so each process reports only its own intervals, and the network is what
remains of a round trip. The two directions therefore cannot be told apart. One operation in 64 is sampled, by multiples of the golden ratio:
every 64th would always hit the same position of a pipeline. Selecting and recording cost 1.8 ns an operation (measured,
`go test ./internal/protocol/stages -bench .`), against 2,000 ns or more for the operation in a gateway.

**Timeouts.** The hold time at a leader, the client's resend delay and the fetch timeout were in three packages, and a hold time above the
resend delay failed no test. `protocol/timing` derives them from one another, and tests the inequalities.
