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
| Wait (`node.Config.HoldBlindPuts`) | 309, 872, 913 | 0, 41,000, 45,000 | 0.5, 1.2, 1.3 |

Uniform load touches every interval within milliseconds, so priority pulls cannot help: a waiting
operation waits for most of the import, and the backlog then arrives at once. **Choice:** apply at
once. The cost is one lookup per imported record. Reads, increments and conditional writes still
wait; half gets and half puts had a p99 of 340 to 420 ms and no failure on the same machine.

**Wrong guess.** Held operations were first checked again after every import, which seemed cheap at
0.3 µs each. With 100,000 held, the checks took the core from the imports that they waited for:
moves took 2 s and over 90,000 operations failed in each. Checks are now spaced by 1 µs per held
operation. The figures above include that change.
