# Leaders on machines that stall

## Problem

On 200 groups, with a mean steal of 11 to 20% and over 40% on a tenth of the machines, the background alone had 75 new terms in 25 s. The logs of six phases, 210 s in all, show (measured, one run):

| Event | Count | The leader's steal in that second was under 20% | 40% or more |
| --- | --- | --- | --- |
| A handover that no fault of the leader explains: nearly all for balance, two a second | 157 | 133 | 4 |
| A handover for slow links or late commits | 119 | 36 | 63 |
| A handover for late reads; for starvation | 5; 6 | 1; 0 | 3; 3 |
| An election after a silence, one of them the planned pause | 41 | 19 | 15 |
| One follower lost the leader, without an election | 143 | 79 | 43 |

**Wrong guess:** that a saturated process causes the elections. A leader on half a core, offered three times its capacity, was never silent for over 47 ms (measured on one machine), and most lost leaders were partly idle.
Of the 19 with little steal, several had 25 to 76 retransmissions in that second, and a steal of 20% a second can hide one stall of 200 ms. A leader now logs a late timer with its CPU time, which tells these apart.

Two effects were the design's own:

1. **Balancing undid the handovers.** A stalling host lost its leaders, and so led the fewest groups. Balancing then gave it others, or the same one after its minute of avoidance.
2. **A failover took 1.05 s.** One follower lost the paused leader after 122 ms. The other waited for 507 ms, because of a false alarm about the *previous* leader (inferred from the logs). Then that previous leader won, although it was impaired, and handed over again.

## Changes

| Change | Without it | With it |
| --- | --- | --- |
| Balancing avoids for ten minutes a host on which a running process has lost its role without a request | It returns the leaders after 10 s | It returns them after a restart (simulated) |
| A false alarm counts only for its leader, until a second one is late | The successor's silence costs 524 to 528 ms | 88 to 107 ms (simulated, ten seeds) |
| Of two voters with equal logs, the less impaired one outranks the other in the first three pre-vote rounds | Two elections | One (simulated) |

The last one only orders pre-votes, and Raft's rule still decides each vote. An exhaustive test shows that exactly one of two pre-candidates outranks the other.
An earlier build ignores the impairment, so a mixed pair may refuse each other for three rounds, about 100 ms.

On 36 groups, a follower with such an earlier false alarm then lost a paused leader after 79 ms, and the successor served after 311 ms (measured, one run).
On 100 groups the successor served after 164 ms (measured, one run). From the second suspicion to the successor's first message, three failovers took 70, 73 and 141 ms, and most needless elections under 25 ms.
A likely cause, not tested: the successor first dials its append connection, whose handshake queues among those of the clients that look for a leader. Dialing it in advance is the next thing to try.

**Cost.** If every leader stalls for up to 400 ms, 60 seeds have a mean of 1.85 elections in 20 s instead of 1.73, and three have four, where none had over three (simulated).
After a pause or a partition, the leaders stay uneven for ten minutes.

**Tried and removed:** a deposed leader counts its own late timer as a false alarm. That gave 1.9 elections (simulated). Counted as a slow response too, it gave 2.2, because it hid the next false alarm.

## What stands in the way

A stalled machine and a lost one look the same until the stall ends. A leader that has itself caused a false alarm in the last minute is still replaced only after up to 500 ms,
and a shorter timeout would turn more of the 143 single suspicions into elections. Of 40 deposed leaders, 15 were heard again within 60 ms of the first suspicion, and 35 within 150 ms. On 36 groups with little steal, five partly idle leaders were deposed without a fault.
Four of them logged no late timer, and suspicions in different groups coincided, so their network probably stalled. So "no election" and "clean after 300 ms" exclude each other on machines that stall for 100 ms.

Not built: detecting steal directly, and handing over for it. The rule for late commits already does so by accident.
