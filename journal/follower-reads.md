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

No replica was saturated in the second column, so it is a lower bound; three times the leader's rate
is the limit (extrapolated).

**Choice: leader only.** One core already serves more gets than the whole target cluster receives
(2 million operations/s), and a leader with 4 cores served 3.9 to 4.7 million. Follower reads would
add a round trip between zones, and three things that the experiment left out: the followers' load in
the scheduler's evidence, a way to make the leader advance log time for a key that is due, and
replica selection in the client.
