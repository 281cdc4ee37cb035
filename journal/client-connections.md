# Serving many small clients on one core

**Problem.** With 2,000 clients that each keep one put in flight, a leader on one pinned core served
35,000 to 41,000 puts/s, against 700,000 for batching clients. A profile showed 57% in socket calls
(two reads per request, the second only to get `EAGAIN`) and most of the rest in starting a writer
goroutine per response, deadline timers and switches between 2,000 cold stacks. Raft's goroutines
also queued behind those 2,000.

All figures are measured: three real processes, one pinned AMD EPYC core each, fsync on, 128-byte
values over 200,000 keys, closed loop, three alternating runs of 1 to 2 s on an otherwise idle VM.

| Design | GOMAXPROCS | 2,000 clients, puts/s | Their p99, ms | 8 batching clients, puts/s | One client, p50 ms |
| --- | --- | --- | --- | --- | --- |
| Goroutines per connection | 2 | 35,300 to 41,200 | 74 to 92 | 508,000 to 826,000 | 0.82 to 0.89 |
| Poller | 1 | 68,200 to 71,800 | 40 to 47 | 637,000 to 766,000 | 0.84 to 0.99 |
| **Poller** | **2** | **56,300 to 69,900** | **39 to 75** | **679,000 to 857,000** | **0.74 to 0.91** |
| Poller | 4 | 44,900 to 47,700 | 66 to 79 | 742,000 to 954,000 | 0.71 to 0.82 |

The poller is one level-triggered epoll set per core. One goroutine reads each ready socket once into
a shared buffer, and another writes all pending responses. Both use raw system calls, so the runtime
does not hand the processor to another thread in the middle of a copy. A connection falls back to a
goroutine while its socket is full or its delivery is stopped.

**Choice.** The poller, with at least two processors. By itself it gains 1.6 times on small clients;
the batched figures overlap. Afterwards 79% of the leader's time is in the kernel, 62% in `sendto`,
which on loopback includes delivering the packet and waking the client. That is the roofline of one
request per packet.

One processor is best for small clients, because Raft then runs only when the sockets are drained
(400 log syncs per run instead of 1,300). It was not chosen: there the log writer keeps the only
processor in `fdatasync`, and a checkpoint or compaction keeps it for 10 ms at a time, so the
batched p99 was 31 to 58 ms instead of 28 to 39. Four processors help batched puts, within the
noise, and cost small clients a quarter.

**Not covered.** TLS connections and systems without epoll keep their goroutines.

**Other changes and wrong guesses.**
- Decoding an operation without the general reader: 40 ns before, 25 ns after (measured,
  `go test ./internal/wire -bench Decode`). A leader decodes twice, so this is about 2% of a put.
- Garbage collection was expected to matter and does not. The cache holds no pointers and the data
  path reuses its entries, so a saturated leader collected about once every 2 s, and the collector is
  absent from the profile. `GOGC` keeps its default; only the memory limit is set.
- Skipping the `EAGAIN` read under the runtime's edge-triggered poller would have been a smaller
  change, but it misses a close that arrives together with the last bytes.
- The first comparisons ran on a VM with 30% steal time, where one binary gave 57,000 to 380,000
  puts/s and the poller looked like a loss. Check `vmstat` before believing a figure.

**Tried without a clear gain** (measured on a machine that other jobs kept half busy).

| Change | Result |
| --- | --- |
| One uncommitted entry instead of two | At 200,000 puts/s, 35 to 53% fewer log syncs but a median 9 to 23% higher. Saturated throughput was within the noise in three of four pairs. Two stay. |
| Five processors on 4 cores | Gets 4.3 to 4.7 million/s instead of 3.9 to 4.2; puts over 10 million keys 700,000 to 710,000/s instead of 740,000 to 830,000 (3 s runs). Four stay. |

In those runs one core served 1.8 to 2.5 million gets/s and 365,000 such puts/s, so 4 cores give
about twice as much. The 4-core leader used under 3 of them; decoding and applying are each serial.
Sampling took 4.4% of a saturated leader's profile for puts and 4.6% for gets (about 250 samples each).
