# A saturated link counted as a distant one

## Problem

The [network delay](../../design/slow-links.md) was the shortest recent round trip of a heartbeat. Behind a deep buffer that the leader's own entries fill, every heartbeat
is late. Admission then permitted twice that delay, which filled the buffer further, and the cap of 150 ms still multiplied its limit by 30.

`TestSaturatedLinksKeepTheirGoodput` shows the shape: links of 400 kB/s with an unbounded buffer, which carry about 24,000 increments a second, and about three times that load.
All figures are simulated, with one seed.

| Build | Round trip | Goodput in each second, thousands | Longest queue | Leader |
| --- | --- | --- | --- | --- |
| The delay always 0, as in release 0.2.0 | 0 | 23 to 27 | 130 ms | stays |
| Any heartbeat counts | 0 | 0 to 28; 0 in two seconds of eight | 2.3 s | lost; failures last for 3 s after the load |
| **Only a probe raises the delay** | 0 | 23 to 27 | 130 ms | stays |
| The same | 40 ms | 0.8 to 26 | 2.7 s | lost |
| **That, and a long backlog bounds the limit at once** | 40 ms | 17 to 26 | 375 ms | changes |

## Options

By Little's law, distance and a full buffer look alike while the load lasts. Only an empty link tells them apart.

- **A lower cap** breaks links of 60 ms, and keeps the feedback. Not built.
- **A probe**, which is a heartbeat that follows no uncommitted entry. Chosen. On a fast network each round ends with an empty link, so the probe waits for nothing.
  With overlapping rounds or full entries, proposals wait for one drain, for about a tenth of the time at most. A probe leaves only after a round trip of 10 ms or more that the last probe does not explain.
- **The limit.** A true distance multiplies it twelvefold before any load has confirmed it, and it fell by a quarter in each round trip of half a second. On a slow network, a backlog of 4,000 or more
  that took too long now bounds it directly. That has a cost: after a pause of 250 ms at 80,000/s, the slowest requests took 387 ms instead of 315. None failed.

**Cost.** One test of a flag in each task of a leader. A fast network that is not saturated sends no probe.

## Still weak

On links that are both distant and saturated, the followers' empty links look closer, so the leader hands over after 3 s. In the second that began 1 s after the overload, the p99 was 99 ms instead of 60.
At 100 kB/s the leader changed even with a delay of 0.

## Open: `saturated-links-cause-handovers`

At 400 kB/s the leader now stays, with round trips of up to 60 ms. At 100 kB/s it changed within 4 s in nine of nine runs, although all links are equal (simulated). The cause is not established.
`TestSaturatedNarrowLinksCauseNoHandover` is expected to fail.
