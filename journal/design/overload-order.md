# An overload that ends with its cause

Two reported failures had one shape. Work was served in arrival order, so each piece finished just after its client had given up, and the retries kept the queue full.

## Many connections with one command each

[Flow control](client-flow-control.md) had turns between callers, and newest-first only within one. A Redis connection usually has one command, so a gateway's
backlog was a plain queue. From 10 to 20 s after a burst of 2 s, no request succeeded. A script waited a whole round of turns twice, and never released its lock (both measured).

| Option | Result |
| --- | --- |
| Only drop the commands of closed connections | The head of the queue then stays at the clients' timeout, and its replies still come too late. Not built alone |
| Always newest first | A closed loop that fits its timeout starves its oldest callers. Not built |
| New callers before all others, as in FQ-CoDel | Enough new callers starve every pipelining connection. Not built |
| **Turns, until a caller with few commands fails; then those callers form a stack, which shares the route with the others by their numbers** | Chosen |

- The failures of a caller that has had 32 turns start nothing. Otherwise one bulk loader would put a hundred patient callers on a stack.
- The gateway does not know its clients' timeout, so the periods follow the wait of the command that failed.
- A period ends after eight such waits, for [closed loops](../bugs/testing/closed-loop-keeps-failing.md). The stack then fails at once, so that the turns start with a short round.
- Wrong at first: a shed command went to the end of the round. One in 16 then waited twice, and a closed loop at 60% of its timeout failed 4,710 commands in 5 s. Now none (simulated).
- Later rounds of begun work take three sends in four. Strict priority would let commits whose first rounds ran on other groups starve a route.
  The leader sheds a two-phase commit last, and drops the parked operations of a closed connection.

At three times the capacity, with timeouts of 0.2 to 2 s and pipelines of 1 and 6, over 90% of the capacity is answered in time, and no request takes 30 ms from one second after the burst (simulated).
A route without a backlog runs none of this.

On real processes without an artificial limit, the target of 85% is not shown. All storage nodes shared one core so that the generator could outrun them, and other jobs kept
the 32 cores at a load of 50 to 80. Measured, five or six seconds of overload in each run, on several builds of this change:

| Requests | Runs | Offered | Goodput, of the closed loop's peak | Limit |
| --- | --- | --- | --- | --- |
| Two-phase writes on three groups | 3 | 3 to 5 times | 45 to 140% | The nodes' core |
| Reads of three groups | 4 | 3 to 5 times | 40 to 70% | Calls fail in the coordinator after their first round |
| Puts | 2 | 2 times | 55 to 100% | Probably the starved generator |
| Transactions on one group | 4 | 2 to 3 times | 35 to 75% | The starved generator in two runs, in which the nodes were half idle; not found in the others |

Up to one refusal for each admission remained there, against one in 16 by design. The likely cause is that a stall of 50 ms lets a client's limit double.

## TLS handshakes

8,000 clients connect at once to a gateway on one core, with a timeout of 500 ms. None got in (measured). A handshake takes about 0.4 ms, and accepting and closing a socket
a tenth of that, so 13,000 attempts a second take half of the core before any handshake. Measured on a busy host:

| Design | All connected after | Slowest reply on an open connection |
| --- | --- | --- |
| Newest first once the ClientHello has arrived; none for a closed socket | 13 s | 750 ms (`INCR`) |
| Also a queue before a connection gets its goroutine | 7 to 11 s; 4 to 6 s with more cores for the clients | 250 to 860 ms |
| That, and a pause every 3 ms | from 6 s to never | 50 to 310 ms |
| **That, at most four accepts for each turn, and a backlog of 1,024** | 4 s with more cores for the clients | 24 to 33 ms |

- The slow replies were not the run queue. While no processor is idle, Go polls the network every 10 ms and takes 128 events, and the storm made more. Hence the pause.
- The pause alone was worse: accepts took the time that it freed. On half a core the kernel's queue of 4,096 then held only dead connections. Excess SYNs cost the process nothing.
- With three starved cores for the clients, the last design took from 10 s to over 14 s. Their own delays then use up the timeout.

The nodes' ports had a bound of 512 handshakes, which was believed to protect them. It left the kernel's queue in arrival order: 7 and 27 of 7,000 clients connected in 14 s,
and with the same queue all did in 7 s (measured, two runs each).

A connection beyond the limit now gets a handshake and the error reply, at most 256 at a time. **Cost:** a new TLS connection has two more goroutine switches and two `poll` calls.
A burst of over 1,024 that outruns the accepts waits a second for its SYNs to be resent.
