# Whether a blind put waits for its interval's import

**Problem.** After Acquire, an operation waits until the interval of its key is imported. An
unconditional put needs nothing from the old record, so it could apply at once, provided that the
import then skips keys that exist.

**Measured:** two groups, one pinned core a node, 200,000 puts/s uniformly over 130,000 keys (20 MB),
the whole route moved three times in each mode. Other jobs kept the machine two thirds busy, so
compare the rows, not the absolute values. Percentiles cover the 2 s around each move.

| Mode | p99 per move, ms | Failed (1 s timeout) | Duration of the move, s |
| --- | --- | --- | --- |
| **Apply at once** | 26, 83, 261 | 0, 0, 0 | 0.5, 0.5, 1.2 |
| Wait | 309, 872, 913 | 0, 41,000, 45,000 | 0.5, 1.2, 1.3 |

Uniform load touches every interval within milliseconds, so priority pulls cannot help: a waiting
operation waits for most of the import, and the backlog then arrives at once. **Choice:** apply at
once. The cost is one lookup per imported record.

**Measured again** once a waiting operation fetched only its own record ([handoff.md](handoff.md)), with
`benchmarks/handoff.sh` on six groups. Commit ed92518 waits if `HOLD_BLIND_PUTS=1` is set.

| Case | Apply at once | Wait |
| --- | --- | --- |
| `move 140000 200000 "put: 1"`: highest latency, two runs | 23, 66 ms | 672, 844 ms |
| `step 1800000 792000 "put: 1"`: time to relief; failed | 0.7, 0.8 s; 0 | 4.0 s; 711,000 |

A put that waits passes through the log twice, as a fetched record and as itself, so the target has half
its capacity when it needs all of it. No user gains from waiting, so the switch was removed.

**Wrong guess.** Held operations were first checked again after every import, which seemed cheap at
0.3 µs each. With 100,000 held, the checks took the core from the imports that they waited for:
moves took 2 s and over 90,000 operations failed in each. Checks are now spaced by 1 µs per held
operation. The figures above include that change.
