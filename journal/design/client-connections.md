# Serving many small clients on one core

[io-path.md](io-path.md) has since replaced the poller and the entry linger that this entry chose.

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

The poller is one level-triggered epoll set per core. In these runs one goroutine read each ready socket once into
a shared buffer, and another wrote all pending responses. Both use raw system calls, so the runtime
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
  `go test ./internal/protocol/wire -bench Decode`). A leader decodes twice, so this is about 2% of a put.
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

## One goroutine per poller

The reader and the flusher occupied both processors of a one-core node, so Raft waited for a
preemption. And while a processor was idle, every packet woke its thread through the nested epoll
instance. Now one goroutine does both jobs, and disarms that wake-up while it is busy.

Measured with 2,000 clients, three alternating runs of 2 s. Only the first round had a quiet host;
in the others the virtual CPUs waited for the host 30 times as long.

| Variant | Puts/s | p99, ms |
| --- | --- | --- |
| Reader and flusher | 51,600; 46,200; 36,400 | 59; 82; 81 |
| **One goroutine** | 64,100; 40,300; 41,200 | 43; 88; 79 |
| The same with 6 client cores instead of 29 | 62,700; 39,200; 47,300 | 49; 73; 59 |
| The same, an entry waits for 256 frames or 4 ms | 60,200; 46,800; 51,200 | 51; 61; 56 |
| 512 frames or 8 ms, and edge-triggered epoll | 62,000; 38,900; 49,200 | 41; 73; 58 |
| One processor, and edge-triggered epoll | 62,700; 40,300; 43,600 | 57; 69; 69 |

The gain of one goroutine rests on the quiet round, and on three later quiet runs of 56,500 to 63,700.
The clients are not the limit: they use 16% of 29 cores, and 6 cores give the same rate. Larger entries
were expected to help, but gave no gain on the quiet host, and they add latency. They were not kept.

What remains is the kernel's TCP path on 2,000 cold sockets. Of 16 µs per put, `sendto` takes 8,
which includes the delivery to the client's socket; `recvfrom` and `epoll_pwait` take 3; applying
takes under 2. No kernel function has over 6%, and the entry into system calls has about 1%, so
`io_uring` was not tried. Above 40 ms of latency the delayed-acknowledgement timer expires and
`recvfrom` costs twice as much, which is why a slower host loses more than its share.

## Acknowledgements, order and entry size

**Counts.** `perf stat` on a leader with 2,000 clients showed that the system calls were already at their minimum: per put, one
`recvfrom`, one `sendto` and 0.2 others, with 0.05 context switches. But the leader sent 1.4 to 2.0 packets per put instead of one,
and single loads of a connection's fields took 2% of its time each. So the cost is packets and cache misses, not calls.

**Method.** The host's speed changes by more than most of these effects, so separate runs had hidden them. A throwaway patch switched
between variants inside one leader every 150 to 250 ms, and counted the puts of each interval after its first fifth.

| Change | What it does |
| --- | --- |
| Delayed acknowledgements | A response that takes over 40 ms makes Linux acknowledge the next request in a packet of its own. That costs a third more, so the latency stays above 40 ms: the leader had two stable rates. `TCP_QUICKACK=0` after a slow response removes the lower one |
| Short flushes | The poller writes 12 responses, then reads. The queue moves from the kernel's ready list to the unsent responses, and a client's next request is read while its socket is cached. `recvfrom` fell from 13% to 5% of the leader, separate acknowledgements included |
| Larger entries | An entry waits for 256 requests or 4 ms, or for 512 or 8 ms |
| Prefetching | Of a record's fourth cache line; of records and sessions across batches; of connections |

Thousands of puts/s, median interval (quartiles). The first column is from an idle machine, 7 intervals each; the others are from two runs on a
shared one, with 10 and 39 intervals each. Compare within a column.

| Variant | Idle | Shared | Shared, slow host |
| --- | --- | --- | --- |
| Before | 52 (50 to 55) | 51 (43 to 59) | |
| Flushes of 32, alone | 41 (38 to 50) | | |
| All prefetching, alone | 53 (46 to 60) | | |
| `TCP_QUICKACK=0` after every response, alone | | 55 (49 to 59) | |
| Entries of 256, alone | 51 (46 to 63) | | |
| Entries of 512, alone | 58 (53 to 65) | | |
| Entries of 512, prefetching | 56 (52 to 66) | 64 (47 to 74) | |
| That with flushes of 32 | 60 (58 to 68) | | |
| That on one processor | 67 (46 to 70) | | |
| Entries of 512, prefetching, flushes of 12 | 67 (57 to 69) | 67 (56 to 73) | 35 (31 to 39) |
| **That with delayed acknowledgements** | | 68 (55 to 74) | 43 (38 to 47) |
| The last without larger entries | | 59 (52 to 64) | |
| The last without prefetching | | | 35 (32 to 42) |
| With only the fourth line | | | 39 (36 to 45) |
| With that and sessions and records; with that and connections | | | 42 (38 to 47); 41 (37 to 47) |

Short flushes alone lose a fifth: requests then arrive a few at a time, so entries shrink. And larger entries alone gain little, as in the
previous section, probably because a socket leaves the cache between its read and its write. Only both together pay.

**Choice.** All four. A fixed wait would add latency to a lightly loaded group, so an entry lingers only while the poller's unsent
responses exceed 64 plus a multiple of the entry's requests. Its own responses would wait behind those anyway. With a multiple of 2 and a limit of 10 ms, a
saturated leader synced 86 times a second instead of about 540. In a further shared run of 28 intervals each:

| Variant | Thousands of puts/s |
| --- | --- |
| Multiple of 2 and 10 ms, flushes of 12 | 45 (40 to 49) |
| Multiple of 4 | 44 (40 to 49) |
| **Multiple of 1** and 20 ms (kept with 15 ms) | 47 (44 to 50) |
| Flushes of 6; of 24 | 47 (42 to 51); 44 (39 to 50) |
| **Prefetching connections** | 49 (45 to 51) |
| One processor | 47 (44 to 52); on the idle machine 62 instead of 64 |

An entry still costs the leader about 12 preemptions of the poller: four in `fdatasync`, and the rest for Raft's messages and the runtime's threads.

**The gain in rate did not hold in separate runs.** In three alternating runs of 3 s on an idle machine, commit `ce9a699` had the rate of the tag `baseline`, and a p99
within 50 ms in every run instead of one ([the figures](../measurements/first-figures.md#one-group)). Two earlier runs of the multiple of 2 gave 59,200 and 53,400 puts/s. The cause is not known.
Switching may have penalized the old variant, which can inherit a slow state from the previous interval; and the first seconds of a run insert new keys and touch new memory.

With fewer clients (shared, alternating runs of 1.5 s), 300 went from 31,000 to 35,000 puts/s to 39,000 to 42,000, and 100 stayed at 24,000 to 36,000.
Writing a backlog of up to 96 responses at once gave those 100 no more (23,000 to 30,000), and was not kept.

`io_uring` would replace `epoll_pwait` and the entry into system calls, together about 7% of the leader, and has no well-kept Go library.
It was not built. Over 40% of the leader is `sendto`, and more than half of that is the client's receive path, which loopback runs on the sender's core.

[cores.md](../measurements/cores.md) continues with several cores.
