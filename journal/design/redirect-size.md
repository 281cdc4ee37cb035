# The size of a redirect

## Problem

On 200 groups, an overloaded source answered 123,000 redirects/s and admitted almost nothing. A redirect had its key's route and up to 128 neighbors, once for each run of one channel in a frame.
A gateway's frame interleaves short runs of its engines, and each engine has thousands of stale requests in flight. So the source sent the same routes again for every few operations, and the gateways decoded them again.

## Options

| Option | Result |
| --- | --- |
| Only the key's route | A client with few calls would be redirected once for each piece, and would route its backlog again each time. Not built |
| A budget of bytes for each connection | An aggregator's 256 engines share one, and most would get no neighbors. Not built |
| No routes at all after the first time | A response that an aggregator has dropped would send its engine to the catalog. Not built |
| **The key's route always, and the neighbors once a second for each recipient** | Chosen |

**Wrong guess:** that a channel identifies a recipient. Its upper 12 bits number the frame, so the wire format now names the 20 bits that do. No encoding changes.

## Result

Measured on a shared machine, alternating, with a leader on one core and TLS. A synthetic sender offered 900,000 stale puts/s for 100 pieces, on 32 connections and 256 channels, in runs of four requests.

| | Redirects/s | CPU for each, µs | Bytes for each |
| --- | --- | --- | --- |
| Before | 292,000; 253,000; 275,000 | 3.7; 4.3; 4.0 | 1,340 |
| After | 788,000; 800,000; 715,000 | 1.4; 1.4; 1.5 | 155 |

With runs of one request, the earlier build answered 75,000/s (one run). Of the remainder, a third is TLS and sockets. The test is `TestRecipientGetsTheNeighborsOfACutOnceAndItsOwnRouteAlways`.
