# A gateway short of CPU applied a resent pipeline again

The mechanism of this entry and its tests were [removed later](resend-recognition-fails-other-calls.md).

Fixed. The tests are `TestResendBeforeAScanIsRefused`, `TestPipelineAgeIncludesItsWaitInTheSocket` and `TestAttemptsAreRefusedInAnyOrderOfTheirChecks`.

## Problem

The [recognition of resends](slow-pipeline-applies-again.md) relied on a scan four times a second, and on pushed lists. On a starved gateway the scan ran seconds late,
and a missing list looked like an empty one.

## The fix

| Cause | Change |
| --- | --- |
| The local index is stale | Each reader names the earliest scan that it accepts, and scans first if there is none. The periodic scan only frees records |
| The first attempt ends between two scans | The connection lists it by its own age, before its start time is replaced or cleared |
| It waits in the socket | The age includes the time since the kernel's last input (`TCP_INFO`). Only a read of 512 bytes after 0.5 s without one pays that call |
| A starved peer announces nothing | Lists are polled, so their age is known by the caller's clock. A pushed list can wait in its sender. A peer whose list is over a second old is asked directly |
| Attempts reach their checks out of order, so a later one takes the only claim | A claimed record still refuses earlier attempts, and those that have had no reply for 3 s |

A query now carries all hashes of the new pipeline, and the owner matches them. That removed the index of other gateways' prefixes, the limit of 512 announced pipelines and its
summaries, the history of fingerprints, and the special insertion of a refusal.

| Option | Why not |
| --- | --- |
| A registry of every running pipeline, without scans | Two map updates under a lock for each pipeline of 512 bytes, and equal pipelines share that lock (on paper) |
| Push the hash before the first write | A message to each gateway for each pipeline, and a silent peer blocks the write (on paper) |
| Every pipeline waits for a silent peer | The failure of one host would delay each `SET` of 512 bytes on all gateways. So only those of 32 KiB wait, or all long ones if the peer had slow pipelines |
| Refuse if a peer stays silent | That makes a gateway's failure an outage of bulk writes. The guarantees list this limit |

## Measured

Real processes on a busy host. Each round has 330 clients of go-redis 8 with one pipeline of a counted `INCR` and 5,000 × (`INCR`, `SCAN`). A starved gateway has two threads and 64 MiB.
With two gateways, a client's attempts alternate. The figures are the pipelines that applied twice; the changes were not measured singly.

| Gateways | Before | First version | Final |
| --- | --- | --- | --- |
| One starved | 95 of 990 | 0 of 990 | 0 of 990 |
| Starved, then healthy; the counted `INCR` follows 30 `SCAN`s | 1 of 990 | 0 of 990 | 0 of 990 |
| Two starved | 341 of 990 | 0 of 990 | 0 of 990 |
| Five starved on one core, in three such runs at once | Not run | 8 of 1,980 | 0 of 1,980 |

**Failures of the first version.** It also applied 5 of 990 twice on one gateway that shared a single core; no trace was taken. The traces of the last row suggested three causes.
The wait for the local lock used up the deadline, so peers got 25 ms to answer; they now get their own. A failed handshake counted as the end of the peer; now only a refused connection does.
And a fourth attempt found every record claimed, hence the rule for overdue attempts. With only the first of these changes, 96 of 1,980 applied twice.

**Cost.** With `valkey-benchmark`, 50 clients and a gateway on one reserved core of a busy host, the medians of six alternating runs were 343,000 before and 376,000 `SET`s a second after at a depth of 64.
For single `SET`s of 1,000 bytes they were 13,700 and 12,700, with runs from 10,200 to 15,700. Three earlier runs of each were slower after the change in both cases, by up to 31%.
In a profile of the single `SET`s, the whole check, which had a cost before too, takes 0.7% of the gateway's CPU.

## An independent check

Real processes on a busy host. Twelve clients each sent a counted `INCR` and 8,000 × (`INCR`, `SCAN`), with a timeout of 3 s and attempts that alternate between two gateways.
The first gateway ran freely, or was stopped for 0.4, 0.9 or 1.5 s after each 0.05 to 0.1 s. With TLS, with `--max-connections 12`, and beside a gateway of 0.2.0,
each of 48 pipelines applied once.

One gateway was then stopped for 12 s, while redis-py wrote through the other, with TLS. No command failed.

| Request | Longest latency before | While the peer is stopped |
| --- | --- | --- |
| A `SET` of 128 bytes to 64 KiB, or a `MULTI` of 5 | 26 ms | 31 ms |
| A `MULTI` of 20, or a pipeline of 100 `SET`s of 128 bytes | 27 ms | 85 ms; about 55 calls each took over 50 ms |
| A pipeline of 400 such `SET`s, or one `SET` of 400 kB | 42 ms | 1.9 s, three times in a row |

So the unpipelined operations of a sale are unaffected, and a bulk write with a timeout of 1 s fails for 5 s.
