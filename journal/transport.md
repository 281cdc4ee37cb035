# Transport: framed TCP for data and control

## Problem

Clients, Raft, handoffs and the control plane all need a transport. It must carry batches without allocating for each
operation, authenticate peers, and run unchanged in the deterministic simulation.

## Data path

| Option | Commit | Result |
| --- | --- | --- |
| Framed TCP with optional mutual TLS (chosen) | `0335e51` | current figures in [performance.md](../docs/performance.md) |
| gRPC streams that carry the same client frames | `a0bb9a7` | built, then removed; **not measured** against TCP on a quiet machine |

The choice therefore rests on the reasons below, not on a measured difference. To compare, build both commits and run, in each:

```sh
taskset -c 3-31 bin/bench -hollowbrook bin/hollowbrook -systems hollowbrook -workloads put,get,clients -in-flight 2000
```

## Control calls

Control, handoff and admin calls are protobuf messages over `internal/rpc`, on the same framed transport, instead of gRPC:

- A process has one port for all of them.
- There is one authentication path: `transport.Mux` checks the peer's role for every frame kind.
- The calls run in the deterministic simulation. gRPC starts its own goroutines and timers, so a seed would not reproduce a run.

The cost is that standard gRPC tools and generated clients do not work against a cluster.
