# A leader's capacity on one core, and merges during an overload

## Problem

On 200 groups, the leaders of a sale admitted 22,500 to 30,000 operations/s at 72% busy. Merges took 11% of the servers' time in the background, and 7% in the sale.

## Where the time goes

Measured on a shared machine, one run each: a leader on one core with TLS, 3,200 sessions with one operation in each request, values of 128 bytes, and tables evicted from the page cache every second.
The sender is synthetic, and the network has no delay.

| Offered each second | Connections | Leader's cores | µs for each answer |
| --- | --- | --- | --- |
| 2,500 cold gets and 2,500 puts | 1 | 0.30 | 61 |
| 5,000 of each | 1 | 0.39 | 39 |
| The same | 32, with 4,000 frames/s | 0.68 | 69 |
| Those, 30,000 holds and 10,000 conditional puts | 32 | 0.84 | 17 |
| 600,000 holds, of which 124,000 were admitted and 215,000 refused | 32 | 1 | 3.1 |
| 900,000 [stale puts](redirect-size.md) | 32 | 1 | 1.4 |

From the profiles, a sent frame costs about 20 µs, a cold get 20, a round 250, a refusal 1, and an admitted hold 6. So fixed costs explain a leader that is busy at a low rate, and shrink as its load grows.
At saturation the profile is flat: apply 18%, the checkpoint 15%, sending 14%, dispatch 12%, disk reads 9%. The profiles from 200 groups agree. No single change can double the capacity.

## Options

| Option | Result |
| --- | --- |
| Submit disk reads without releasing the processor | 46 and 51 µs an operation instead of 39 and 50. Removed |
| One processor, fixed | 48 and 49 µs, and a worse p99. Not chosen |
| Defer checkpoints | They bound the memory and the log. Not built |
| Defer the scrub | It read 40 kB/s. Not built |
| **Merges take their least share while the node sheds load or relieves an overload** | Chosen. For at most 10 s in a minute, and not from three quarters of the backlog that throttles writes, or on a low disk |

## Result

After 14 s of 130,000 overwrites/s, 210,000 mixed operations/s were offered for 5 s, with 384 MiB of memory. The builds alternated on an idle machine (measured).

| Thousands a second | Admitted | Of those, without a failed condition |
| --- | --- | --- |
| Not deferred | 95, 95, 106, 91 | 58, 59, 62, 57 |
| Deferred | 118, 126, 143, 143 | 66, 70, 75, 75 |

The holds contend for 30,000 seats, so the further ones mostly fail their condition, which is cheap. The second column is the safer gain: about a quarter.

On a shared machine and disk, nine runs of each at a lower rate admitted 5,000 to 51,000/s and 20,000 to 73,000/s, which proves nothing. There the merges took only 3 to 12% of the CPU time in either build.
The busiest leaders on 200 groups spent 4 to 7% on merges without the deferral, so the gain there is probably smaller than above.
