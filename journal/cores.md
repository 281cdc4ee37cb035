# One group on four cores

**Problem.** Four cores a node should give 2.5 times one core, on gets and on puts over 10 million keys. Both gave about 2.0. All
figures are measured. "Shared" means a machine with other work on it, the data in tmpfs, and a generator that only encodes and counts frames.

## Gets: receiving and reading

Four cores gave 1.8 to 2.0 times one core, and the leader was 60% busy.

- **The benchmark was a limit.** Its threads wrote to shared cache lines, and four clients did not
  saturate even one core (80%). Fixing both raised one core from 2.0 to 3.3 million gets/s and four from
  2.7 to 6.7 million, in separate runs, so the ratio stayed at 2.0.
- **Receiving did not overlap with reading.** Go polls the network only when a processor is idle, and
  the read workers occupy all of them. So a cycle was 55 ns a get of serial intake, then 370 ns on four
  cores, which predicts the measured 6.8 million and 72%.

Measured with a generator that resends encoded frames, on a busy machine, two to four runs of 2 s each:

| Variant | Gets/s, millions | Leader's use of 4 cores |
| --- | --- | --- |
| Before, 16,000 in flight | 6.1 to 6.3 | 81% |
| Workers write large responses themselves | 5.4 to 6.2 | 73 to 78% |
| Workers yield between tasks | 6.4 to 7.0 | 84% |
| Both | 6.3 to 7.8 | 80% |
| Both, 33,000 in flight | 6.3 to 6.8 | 77 to 86% |
| **That, and a worker wakes the poller after each write** | 6.7 to 7.5 | 91 to 92% |
| That with 4 workers on 6 processors | 6.9 to 7.5 | 99 to 100% |

The last row was not kept: reads from the disk need more workers than cores, and it served no more gets.
