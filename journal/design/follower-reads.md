# Leader-only against follower reads

**Problem.** No cut divides one key, so a read-hot key is bounded by what one leader serves.

Commit e5e5cbf adds linearizable reads on followers: a follower asks the leader for its read index
once per batch, waits until it has applied that index, and reads locally. Commit f24afda removes it.
For the measurement, the clients were patched to spread their connections over the three replicas.

**Measured:** one pinned core a node, 128-byte values over 200,000 keys, two alternating runs of 1 s
on a machine that other jobs kept two thirds busy.

| | Leader only | All three replicas |
| --- | --- | --- |
| Gets/s, 18 batching clients | 1.8 to 2.5 million | 3.6 million |
| Processor use per replica | 96 to 99% on the leader, 10 to 12% on followers | 71 to 90% on each |
| p50 of three single-request clients, beside 200 puts/s | 0.45 to 0.50 ms | 0.50 ms |

A second comparison used a 32-core VM that ran nothing else, on a host whose other load fell from
round to round: 50,000 keys, 18 clients with 16,384 gets in flight, three alternating runs of 3 s.

| | Leader only | All three replicas | Gain |
| --- | --- | --- | --- |
| Gets/s | 1,455,000; 1,663,000; 3,199,000 | 1,833,000; 2,216,000; 3,732,000 | 1.26; 1.33; 1.17 |
| p99, ms | 28; 20; 11 | 24; 16; 9 | |

With follower reads the replicas used about two thirds of their cores, so these gains are lower
bounds; three times the leader's rate is the limit (extrapolated). To repeat it, set
`FollowerReads: true` in `internal/cli/replica.go` of that commit, and make `flushGroup` start each
client on another of `g.addresses`.

**Choice: leader only.** One core already serves more gets than the whole target cluster receives
(2 million operations/s), and a leader with 4 cores served 3.9 to 4.7 million. Follower reads would
add a round trip between zones, and three things that the experiment left out: the followers' load in
the scheduler's evidence, a way to make the leader advance log time for a key that is due, and
replica selection in the client.
