# Calls around a link that is down

## Problem

With one link between two of three zones down, every group keeps its quorum and clients reach every leader. But the scheduler could not hear a hot leader in the
other zone, or a target could not reach its source. No split came, and a third of a sale failed (measured). Reports, registrations, pushed directives,
Release and Delete all go to one leader.

## Options

| Option | Why not, or result |
| --- | --- |
| A leader hands over when it cannot reach the catalog's | It takes a second to be sure, pauses writes, and no placement suits the scheduler, the source and all targets unless all lead in one zone |
| Each handler forwards its own call | Five copies of one mechanism |
| A peer of the caller forwards | It must dial any address that the caller names |
| Send each call to all replicas | Three times the reports in an idle fleet |
| Forward any call that is slow | A slow catalog leader would get three times its load, which hedged calls exist to prevent |
| **A replica of the destination's group forwards, once the leader has answered neither the call nor a ping** | Chosen |

The forwarder first runs the method itself. Only if its handler names a leader does it pass the same bytes there. So it needs no knowledge of methods or members,
cannot be aimed at another address, and changes no term or nonce: the leader fences a forwarded report exactly as a direct one. Calls could always arrive late or twice.

A ping is answered on the connection's goroutine, so it tells a slow handler from a silent link. It leaves after 50 ms, or two round trips, and the detour after as long again.
The caller then keeps its forwarder, and sends one call at a time directly as well, until such a call is answered. A link that resets connections causes the detour at once.

Both delays are bounded by the attempt's timeout. At first they were not, and from a round trip of 125 ms the attempt ended before its ping: on such links
a sale was never relieved (simulated, 4 of 4 runs), and one late ping before the link failed had the same effect. An audited method is not forwarded,
because the leader's line would name the forwarder.

Release 0.2.0 answers both new calls with "unavailable". For a ping any answer is enough, and a refused detour leaves the old behaviour. A ping's failure first
closed connections that had been idle for 2 s, so it no longer counts for that.

**Cost.** A call that is answered within 50 ms sends nothing more, and takes one more timer.

## Results

Measured with four groups, the link cut at the step, and two placements of the leaders. Other jobs kept the 32 cores at a load of 50 to 80.

| Load | Build | Runs | Split decided after, ms | Failed |
| --- | --- | --- | --- | --- |
| 12,000/s, artificial limit of 5,000 | This design | 10 | 260 to 343; the sale was clean after 700 at most | 0 |
| 550,000 puts/s, no artificial limit | This design | 10 | 132 to 340 | 0 in 4 runs; up to 94% |
| | The same without the fault | 5 | 65 to 123 | 0 in 2 runs; up to 81% |
| | Release 0.2.0 | 2 | never | 8 to 23% |

The host could not carry the unlimited load through its proxies, with or without the fault, so those rows show only the time of the split.

## Not covered

Clients, and the resolver of abandoned locks, use the data path, which has no detour. A large directive that needs over a second does not pass a forwarder.
