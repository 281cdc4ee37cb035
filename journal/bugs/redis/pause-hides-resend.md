# A resend that paused counted as a shorter pipeline

The mechanism of this entry and its tests were [removed later](resend-recognition-fails-other-calls.md).

Fixed: no pause, of any length, makes a recognized resend run. Two pauses still [prevent the recognition](#what-stays-open). The tests are in `resend_pause_test.go`.

## Problem

The gateway took a pause between two commands for the end of a pipeline, in three places. Earlier fixes moved the thresholds, to 4 KiB and 0.75 s.

| The pause is in | What ran again |
| --- | --- |
| The resend's first 4 KiB, for 0.75 s | The whole resend, as a shorter pipeline that matched nothing |
| The refusal, for 0.75 s | The rest, as the connection's next call |
| The first attempt's first 4 KiB, until the gateway had caught up | The whole resend, because the first attempt's start was forgotten. The known issues had dropped this case without a fix |

## The fix

A pause proves nothing, so it now decides only when the gateway stops waiting, and never that a write may run.

- **A prefix is a resend.** Input that matches the beginning of an abandoned pipeline is refused, from 512 bytes on. The wait for more input, now 50 ms, can only show a difference.
- **The fingerprint includes the first write.** Otherwise all calls of a script of over 512 bytes would be prefixes of each other.
- **A refused connection runs no further write.** The gateway closes it at the pause. The library then sends either the resend or its next call from the beginning, where the gateway can tell them apart.
  Within a transaction the refusal lasts until `EXEC`, because a close would drop the `WATCH`.
- **That close counts as an abandoned attempt,** as often as the library retries. The verdict carries the count.
- **A reset at a default timeout needs no claim.** With one, two shorter calls could use up the claims before a paused resend arrived.
- **A connection remembers its last four parts,** of any size once the first has 512 bytes.

| Option, on paper | Why not |
| --- | --- |
| Refuse as many bytes as the first attempt had | That size is unknown while the first attempt runs. A shorter pipeline would leave its pooled connection refusing calls for megabytes |
| Never release the last byte | A client without a timeout hangs, and each last retry leaves a claim against the application's next call, forever |
| Count the close only if input follows it | That input can be delayed beyond the retry, and go-redis 8 sends its next call on a closed connection |
| A fixed window instead of the count | The 10 retries of `redis.asyncio` took 29 s |
| No claims at all | A client with a timeout of 1 s would block equal pipelines for 10 s after each failover |
| Compare the first 4 KiB exactly | Up to 16 KiB for each connection, and longer scripts still collide |
| Remember every part of the last seconds | A busy connection makes thousands of calls in that time. With the first rule, one timeout would refuse every repeat of any of them |

**Cost.** An application that repeats a call after `UNKNOWN` is refused for 10 s and up to two more times (nine with redis-py 8); it used to run at once. A refused client needs a new connection.
A pipeline of 512 bytes to 4 KiB is hashed up to four times instead of once. Measured on a busy host with `valkey-benchmark -t set -r 100000 -c 100`, three alternating runs each,
the gateway's CPU time for a `SET` was 3.66 to 3.78 µs before and 3.57 to 3.78 µs after with `-P 16`, and 2.12 to 2.24 µs before and 2.10 to 2.34 µs after with `-P 64`.

## Measured

Real processes on a busy host, one run each. go-redis 8 sends 20,000 × (`INCR` of a distinct key, `SCAN`) through a proxy that alternates between two gateways and pauses before a marker.
The figures are the most applications of one `INCR`. Valkey applied each once, in one attempt.

| Pause | Before | After |
| --- | --- | --- |
| None | 1 | 1 |
| The resend: 1 s or 5 s at 1 kB, 2 s at 5 kB | 2 | 1 |
| The resend: 12 s at 5 kB | 1, because the run ended before the pause did | 1 |
| Each resend: 2 s at 1 kB | 4 | 1 |
| The resend: 1 s at 5 kB, after two other calls with those bytes | 3 | 1 |
| The resend: 2 s at 1 kB, and the proxy hides the close | 2 | 1 |
| Each attempt: 0.3 s or 1.5 s at 1 kB | 3 | 1 |
| The first attempt: once for 0.3 s, or three times for 0.2 s | 2 | 1 |
| The first attempt: five times for 0.2 s | 2 | **2** |
| The resend: 1.5 s at 100 bytes | 2 | **2** |

go-redis 9.24 applied once in all but the case of five pauses, mostly without a resend. `redis.asyncio` with 150 MB applied once in four of the cases, also with 11 attempts that each paused.
Ten single `EVAL`s of a 740-byte script took 7.6 s before and 0.02 s after, once a client had abandoned a pipeline of that script.

**A failure.** The first version forgot a start at any part below 512 bytes. The proxy's marker arrived alone, and the first attempts that paused still applied twice.

## Refusals and delays that never ended

A review ran 20 redis-py clients without retries on two gateways. Each repeats one call of over 512 bytes, a script or 30 `INCR`s, and the storage nodes are paused once for 1.3 s.
Measured with real processes on a busy host, one run each. The tests are in `resend_recovery_test.go`.

| Clients | Release 0.2.0 | With the fix above | Now |
| --- | --- | --- | --- |
| A timeout of 0.5 s | Succeed again at once | No call succeeded in the remaining 26 s | Succeed again within 3 s of the pause's end |
| A timeout of 5 s, and one more client gives up during the pause | Not run | 3 refusals. Each call took 50 ms longer for the remaining 26 s | 3 refusals. Each call takes 25 ms longer for 12 s |

- **Each refusal caused the next.** A refusal withholds its last byte for 0.75 to 1 s, so such a client resets the connection, and every reset left a claim. Now the last retry leaves none, unless it has outlasted a default timeout.
- **The waiting calls retained the record that they waited for.** Any unchecked pipeline with the same first hash kept an expired record. Now only one that arrived before the expiry does, and a claimed record causes no wait for the rest of a pipeline.

## Refusals of other calls of a long script

[The independent check](../../measurements/promise-check.md) sends a script of over 512 bytes with unique arguments, and never resends. In one run, which paused gateways,
286 commands got `UNKNOWN` as resends (measured). Two places ignored the first write:

| Cause | Effect | Fix |
| --- | --- | --- |
| The list of a peer had only first hashes | While a peer with any slow call of the script was silent, each call on the other gateways waited 1.9 s and was refused | The list has each first hash with its first write |
| A pipeline that had waited in its socket was indexed before its write, and matched any write until the next scan | A gateway that resumed refused single calls for up to 250 ms after each such pipeline | The first write replaces that entry |

The tests are `TestSilentPeerRefusesOnlyTheFirstWriteThatItHasListed` and `TestPipelineThatWasListedBeforeItsWriteRefusesNoOtherWrite`.
A pipeline that is still in its leading reads matches any write, as before.

## What stays open

The two rows with **2** are the known issues `paused-attempt-is-forgotten` and `early-pause-hides-resend`. They were first stated as limits: the gateway receives the same bytes from ordinary calls,
and to refuse them it would let one timeout fail every small call with that first command, or every call that the connection had made. That argument does not make them limits:

- It covers only the bytes before an early pause. The rest continues the abandoned pipeline for as long as any refused resend does, and it runs too.
- The two histories need no opposite answers. `UNKNOWN` is true for both, and the gateway gives it for the same pair at 512 bytes or three pauses. The bounds are a choice of cost.
- Valkey gets one attempt under the same pauses. The resend exists only because the gateway is slower.

A later review looked for a rule that cannot refuse or delay ordinary traffic, and found none. All are on paper:

| Option | Why not |
| --- | --- |
| Lower the 512 bytes, or remember more parts | It moves the bound, and one timeout then refuses more of the equal small calls of other clients |
| Hold an early prefix until more input shows a difference | A complete small call has no more input, so it would wait for a timeout, and a longer pause still passes |
| Run the prefix, and refuse once the input across pauses has matched 512 bytes | The prefix still applies twice. A connection that repeats one small call matches too |
| Remember only the parts whose replies the client has not read | Its kernel acknowledges the replies whether or not it reads them |

That review also read the last-retry rule. It found no duplicate with a library's default settings. A client with more retries than its library's default, and a timeout below the default, runs again after the last counted retry.
