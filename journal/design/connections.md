# Connection limits

**Problem.** Four faults, each reproduced on real processes. With 1,024 descriptors and 1,200 clients, a node could not open a log segment.
256 idle connections made `/readyz` wait for 57 s. 10,000 idle TLS clients took a node past its memory budget. And both ends closed a
connection after five idle minutes, so 75 of 300 writes that were sent at that period had an unknown outcome.

| Option | Why not |
| --- | --- |
| A shorter idle timeout | Every close can race a write, and a flood only has to reconnect sooner |
| One limit for all sockets | A peer's role is known only after its handshake, so clients could lock out Raft |
| Refusing after the handshake | The client has sent its frames by then, and cannot tell that none applied |
| **Close the longest idle connection, and only at the limit** | Chosen |

Clients, unfinished handshakes, HTTP and table files each have a fixed share of the descriptors. Nodes have no limit. The listener now
reads the dialer's hello before it sends its own, so that hello can say that it is full. With TLS 1.3 that adds no round trip. A waiting
client resends after 600 ms, so one that has been silent for 1.2 s waits for nothing. TCP keepalive removes the connections of dead peers.

**Wrong guess:** that a refusal is cheap. With 1,024 descriptors and 1,200 clients, the log stayed writable, but the 816 refused clients repeated their
TLS handshakes every 40 ms, and 27% of the writes succeeded instead of the admitted clients' 32%; with 20 kB values, 7%. A refused dialer now fails
its own dials to that address for 2 s, and 36% succeeded (measured, one run each on a busy machine, with all clients in one process).

The idlest connection is found by a scan of all of them. A list in order of use would cost a lock for every frame, to speed up a case that
also has a TLS handshake.

**Memory.** 4,000 TLS clients raised a leader's peak resident size by 137 MiB, against 167 MiB before connections borrowed their buffers (measured,
one run each, with the garbage collector's slack). Most of what remains is a goroutine's stack and the state of `crypto/tls`. A node therefore takes
eight clients for each MiB of its budget. That is fewer than the former 12,000, and gateways are the answer beyond it.
