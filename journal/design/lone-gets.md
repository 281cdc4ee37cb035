# Unpipelined GETs

**Problem.** With 1,000 connections and no pipeline, a gateway core served half of the `GET`s of a Valkey core.

**Roofline.** In a profile on a busy host, a `GET` took 34 µs: 48% in the kernel, and 52% in Go. Valkey took 17 µs in all. On loopback, the `write` alone was 31%, because it also runs the receiver's TCP stack.
No function of Go's part exceeded 2.5%. It was cache misses on a connection's stack, batch, timers and channels, after each of two wake-ups. So only a path with less state could come near Valkey, and
it cannot pass it by much: it has the same system calls, and also asks a leader.

Each row is three alternating runs of 1.5 s on a busy host, in thousands of `GET`s per second, without TLS.

| Change | Before | After | Valkey |
| --- | --- | --- | --- |
| Raw system calls, no timer or deadline for a write that does not block, one channel in place of a `select`. These serve all commands | 23; 25; 27 | 25; 26; 32 | 46; 50; 58 |
| Those, and reading the connection's cache lines together after each wake-up. Dropped: it needs `unsafe` and hides from the race detector | 23; 25; 27 | 27; 28; 34 | 46; 50; 58 |
| **The first row, and lone `GET`s without a batch** | 18; 23; 34 | 42; 56; 63 | 61; 66; 69 |

A connection now waits for input within one `RawConn.Read`, and submits a lone `GET` from there. An executor writes the reply. Everything unusual turns the `GET` into an ordinary batch, so errors, large values,
the order of later commands and shutdowns keep one implementation.

An epoll loop of its own was not built. Go's poller would still get each event, and deadlines and closes from other goroutines would need a second mechanism. A short read does not show that a socket is empty, because
the end of the stream can share its event, so the gateway uses `TCP_INQ` as the transport does. Writes and users with a rate still take the path of a batch.

[The page of earlier figures](../measurements/earlier-figures.md#reads) has the comparison with and without TLS.
