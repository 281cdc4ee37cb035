# Span fetches: the targets of a wide split share one source

## Problem

On 200 groups, 69% of 1 million operations/s on cold seats failed, and a split gained almost nothing for writes that need their record.
The rules for fetches and sweeps came from splits onto five groups, where the target is the limit. With 40 to 110 targets, the source is.

## Why

One source group of real one-core nodes held 3 million seats (477 MB) outside its page cache. One process ran the handoff service of 100 targets against it, with TLS, and
emulated their logs and 1 million uniform operations/s with a timeout of 1 s. The machine and its disk were shared. Measured:

| Cause | Measurement |
| --- | --- |
| A fetched key costs a block | 3.5 µs with a warm page cache, against 0.7 µs for a swept record, including TLS. So 1 million/s exceed three cores: with warm data, 27% failed |
| Every replica read the whole event | 580 MB each. The fetches of interleaved pieces made every table hot on each replica, and hedges added the leader |
| Fetches starved the sweeps | They took 85% of the source's time. A backlog of fetches also shrinks the chunks to 32 KiB |
| The wait looked like an overload of the target | After 133 ms it shed operations |

**The limit** is one sequential read and one transmission of each record: 2.1 CPU seconds, or 0.7 s on three such cores. Three links of 160 MB/s need 1 s.

## Design

A target imports the whole rest of a span instead of fetching keys, if the span is small and a key waits for every fourth block. [Splits](../../docs/internals/splits.md) has the rule.
The calls and the log entries are those of the sweep, so the protocol is unchanged.
