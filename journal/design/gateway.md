# Connections of the Redis gateway

## Problem

Replies must be in order, commands on one key must take effect in order, and a client that does not
read must cost bounded memory. Waiting for each command would cost a pipeline one fsync per command.

## Choice

One goroutine per connection runs everything that has arrived as one batch, with the commands on
each key as one chain. A reader and a writer goroutine with a reorder buffer would overlap
consecutive batches. That was not built: it must hold back a key's command until the previous chain
has finished anyway, and this design already met the target of twice Valkey's rate. Its price is that a
single connection completes at most 1,024 writes or 256 reads per round trip.

- A chain puts its reads into the log. Equal consecutive gets therefore share one read, so a
  pipeline of reads of one key writes nothing.
- A goroutine that blocks in a write deadlocks with clients that send a whole pipeline before they
  read. After 20 ms, a timer starts reading ahead, against a budget that all connections share.
- A key does not fit in a 64-bit `SCAN` cursor. A cursor of the key's first bytes would be stateless,
  but cannot resume among keys with a long common prefix, which is the usual case. So the gateway keeps a
  bounded table. Ten bits of a cursor are a hash of its issuer's address, and another gateway asks the issuer on a miss.
  Keeping cursors in the catalog would also survive a restart, but would cost it a call for each page and put users' keys there.
- `redis-cli --scan` asks for ten keys, and each page costs a quorum round: 8.6 s for 200,000 keys. Pages now double up
  to 1,024 keys, which takes 0.74 s (measured, one run each, shared machine). Reading ahead in the gateway would keep
  `COUNT` exact, but would return keys as they were before the command.

[redis-resends.md](redis-resends.md) describes what happens when a batch stalls, and
[gateway-memory.md](gateway-memory.md) how its size follows the budget.

## Measured

[second-figures.md](../measurements/second-figures.md#the-earlier-comparison-with-valkey) has the table: on six groups, 2.6 times Valkey's rate pipelined and 4.9 to 6.1 times
unpipelined. Two guesses were wrong:

- Six groups were expected to multiply the rate, and gave 0.9 to 1.2 times that of one. p99 at the
  highest load fell from 29 to 20 ms. Latency on the shared disk probably limits the closed loop; more
  than 8,192 writes in flight were not tried.
- I/O threads were expected to help Valkey. With four, its pipelined rate fell from 237,000 to 119,000.
