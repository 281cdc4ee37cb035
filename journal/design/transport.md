# Transport: framed TCP for data and control

## Problem

Clients, Raft, handoffs and the control plane all need a transport. It must carry batches without allocating for each
operation, authenticate peers, and run unchanged in the deterministic simulation.

## Data path

Commit `a0bb9a7` carries the same client frames on gRPC streams, and `0335e51` removes that again. Measured on a 32-core VM:
one pinned core a node, fsync on, 2,000 operations in flight, three alternating runs of 2 s. The host was busier in each
round than in the one before, so compare within a round.

| Workload | Framed TCP (chosen), operations/s | gRPC streams | gRPC over TCP | p99 of TCP; of gRPC, ms |
| --- | --- | --- | --- | --- |
| Puts, 4 batching clients | 499,000; 478,000; 434,000 | 346,000; 519,000; 374,000 | 0.69 to 1.09 | 9 to 10; 8 to 13 |
| Gets, 4 batching clients | 1,408,000; 1,172,000; 1,063,000 | 1,121,000; 931,000; 937,000 | 0.79 to 0.88 | 3 to 4; 5 to 7 |
| Puts, 2,000 clients with one in flight each | 59,700; 55,900; 40,400 | 26,500; 24,800; 19,600 | 0.44 to 0.48 | 55 to 79; 218 to 342 |

With batches, gRPC costs 12 to 21% of the gets, and its cost on puts is within the noise. Without batches it halves the rate and
triples the p99, because it needs several goroutines per connection ([client-connections.md](client-connections.md)). No user
gains from it, so it is not kept behind a switch.

To repeat this, build `bin/hollowbrook` and `bin/bench` in each commit (`0335e51` needs `go build -mod=mod` for the latter), and run:

```sh
taskset -c 3-31 bin/bench -hollowbrook bin/hollowbrook -systems hollowbrook -workloads put,get,clients -in-flight 2000 -duration 2s
```

The TCP side above was `a0bb9a7` with its two calls into gRPC disabled, which is the data path of `0335e51`.

## Control calls

Control, handoff and admin calls are protobuf messages over `internal/protocol/rpc`, on the same framed transport, instead of gRPC:

- A process has one port for all of them.
- There is one authentication path: `transport.Mux` checks the peer's role for every frame kind.
- The calls run in the deterministic simulation. gRPC starts its own goroutines and timers, so a seed would not reproduce a run.

The cost is that standard gRPC tools and generated clients do not work against a cluster.
