# Batching, overload and leader search in the client

## Problem

One engine serves a lone command-line call, a gateway at hundreds of thousands of operations a
second, and 2,000 nearly idle clients. It must add no latency when idle, send few frames when busy,
not multiply an overload by retrying, and say exactly whether a failed write may have applied.

Simulated figures are from `go test ./internal/access/dispatch`, against a model of the servers.

## Batching

A frame leaves at once if it holds a third of the calls in flight to its group. Otherwise it waits
for a response or for the linger.

| Linger | Frames for 1,000 operations in 1 s, at a 20 ms round trip (simulated) |
| --- | --- |
| Fixed 1 ms | 977 |
| A third of the group's latency, 1 to 15 ms (chosen) | 176 |

The fixed linger was a wrong guess made for loopback. Where packets are the limit, a slow group got
one frame per operation, which made it slower. A stream with at most three calls in flight still
cannot batch.

The engine costs 330 to 360 ns and no allocation per 128-byte put over 100 routes, including a
fake server but no sockets (measured on a busy machine: `go test -bench Put ./internal/access/dispatch`).

## Overload

Each route has a congestion window. A shed attempt occupies the window until the retry delay ends,
and the window then shrinks by the number shed, to no less than half. Pausing the whole route was
rejected without a trial, because it empties the server's pipeline.

| Window at the first refusal, at 5 times the capacity (simulated) | Goodput |
| --- | --- |
| The calls in flight at that moment | 93.9% of capacity |
| The calls in flight after the last send (chosen) | 99.98%, with 8% extra attempts |

The first looked equivalent. But successes precede the refusal in one response, so the count had
nearly reached zero, and the window collapsed.

| Order of the backlog | Operations over 50 ms, about 0.2 to 0.5 s after the load fell to 70% of capacity (simulated) |
| --- | --- |
| FIFO | all |
| LIFO once the oldest call has used half of its timeout | under 10% |
| LIFO only after a call has failed, until the oldest has used under half of its timeout (chosen) | under 10% |

Switching to LIFO after a short wait was rejected: a closed loop with a modest queue would then
starve its oldest calls, although FIFO serves them all in time. Half of the timeout was still too
short. With 64 puts of 1 MiB in flight and a timeout of 5 s, the mean wait was 0.7 s, yet 55 of 1,181
failed in 14 s (measured, one run). Two causes combined:

- A shed call went to the end of the backlog, so three refusals took it to 2.5 s. Retries now go first.
- That switched the route to LIFO, in which a closed loop never reaches its oldest calls. LIFO now
  starts only when FIFO has failed a call.

With both changes none of 1,443 failed, and the highest latency was 1.0 s. One case remains: after a
real failure, a closed loop that needs more than half of its timeout stays in LIFO and keeps failing
some calls. From the client it looks the same as an open-loop overload.

With LIFO, a redirect released calls that had less than a round trip left, and they ended with an
unknown outcome. So a call is not sent in its last 10 ms, or 100 ms on an overloaded route.

## Timers

An engine with a call in flight woke every 10 ms to check deadlines and the leader. With 2,000 engines
and a latency of 30 ms that was three wake-ups per operation, and 14% of the clients' CPU time
(measured). It now wakes at the next deadline or when the leader has been silent for 100 ms, and
every 10 ms only while calls wait in a backlog.

## Exact outcomes and leader search

A call counts its attempts that were not refused. At zero it is certainly not applied, and gives up
its sequence, so a backlog does not hold back the session's watermark. Using "is in flight now"
instead, or renumbering every retry, fails the random fault test within its first seeds.

Following a leader hint with the backlog would save one round trip, but a stale hint would resend
everything and leave attempts open. So the engine verifies each candidate with one read. It probes
the other replicas after 100 ms of silence, and finds a new leader within 60 ms of its election
(simulated, for a killed, paused or powered-off leader).
