# The recognition of resent pipelines failed ordinary calls, and still missed resends

Fixed by removing it. The gateway now ends a call before its client's timeout. Found by a model reviewer of the design.
The tests are in `abort_test.go`; `TestEqualPipelineOfAnotherConnectionRuns` fails with the old mechanism.

## How it showed

| Trigger | Effect |
| --- | --- |
| A group pauses for 3 s, and the clients have a timeout of 0.5 s | All calls of a script failed 45 s later, because each refusal permitted the next |
| One false match on a connection of ioredis 5.6 | All its commands failed for 10 s |
| A gateway freezes after one slow script | The other gateways refused that script |
| A group stalls | A script on the healthy groups took 55 ms instead of 2 |
| An attempt pauses (`paused-attempt-is-forgotten`, `early-pause-hides-resend`) | The resend applied again |

## Cause

A prefix is no identity: the first 512 bytes of an `EVAL` are its source. And the mechanism acted after the client's timeout, when the facts are on other
connections and machines. Each of its four repairs left a narrower duplicate.

## The fix

A line that is not RESP ends the whole call in go-redis 8 and 9 and in redis-py, and none of them retries after it. So the gateway needs only the age of the
connection's own pipeline (`abort.go`). The hashes, the lists, the polls and both RPCs are gone.

- **It reads ahead from 250 ms on,** so that its own speed blocks no write of up to 64 MiB. With more waiting it aborts at a third of the timeout, because the rest has an unknown size.
- **An expired pipeline still gets exact refusals,** as long as they are smaller than its input, and would take under 0.5 s at the rate at which that arrived.
  A refusal has about 80 bytes, so those of 40,000 small commands need 1.6 s at 2 MB/s. The first version counted them only from the limit on, although they begin 94 ms earlier,
  and go-redis applied that pipeline four times. The rate counts only if the read-ahead had memory, because it is otherwise the gateway's own.
- **It sends no FIN after the line.** A proxy would close both directions, the client's write would fail, and the library would retry.
- **A pipeline's age includes its wait in the socket,** so a pause of the gateway that ends before the client's timeout causes no resend. [One across it](gateway-pause-causes-resend.md) does.

| Option | Why not |
| --- | --- |
| Never list a short pipeline | Longer ones with a constant start keep all four failures |
| Abort from a background scan, as the review's prototype did | It races with the connection for the socket. Each wait of a connection already polls |
| Abort at the limit, without refusals | Callers lose the outcome of each command, and a client that only resembles go-redis gets a protocol error sooner. redis-rb retries after one |
| Give the limit to every client without a name | It fails each `redis-cli --pipe` of over 2 s |

A gateway of 0.3.0 still calls `AnnounceSlowPipelines` and `ClaimResend`. It takes the prompt error for "no resend", so neither method needs a stub.

## With real libraries

These have their default settings; redis-py was 7.4 with the defaults of 8. Each pipeline begins with the `INCR` that is counted. Measured once each, on four cores of a busy machine, with one group.
Valkey applied each once. The slow links are a proxy that limits both directions.

| Library, pipeline | Link | The gateway |
| --- | --- | --- |
| go-redis 8 and 9.24: 20,000 × (`INCR`, `SCAN`) | Direct; 2 MB/s | Once; aborted after 1.9 to 2.1 s, and 4.0 to 4.3 s |
| The same with keys of 100 bytes | 2 MB/s | Once; aborted after 2.4 and 4.4 s |
| go-redis 8: 10,000 such pairs | 0.5 MB/s | Once; aborted after 2.3 s |
| go-redis 8: 40 MB; 9.24 and `redis.asyncio`: 80 MB | 25 MB/s, with and without TLS | Once; success |
| go-redis 8 and 9.24, `redis.asyncio`: 500 MB | Direct or a proxy, with and without TLS | Once; aborted |
| redis-py: 200 MB | Direct, with and without TLS | Once; success |

## Cost

- go-redis 8 has the limit of 2 s, so a pipeline of 2 to 3 s that worked now fails. So does one of another client that begins with a lowercase command and no name.
- Synchronous redis-py 8 has the handshake of `redis.asyncio`, and so is aborted with over 64 MiB waiting.
- An aborted call gets one error instead of an outcome for each command.
- **Open:** `uppercase-go-redis-8-resends`. go-redis 8 has no handshake, and `Do` sends a name as it is written. Such a connection has the bytes of `redis-cli --pipe`.
  The removed mechanism covered it. Limiting only writes other than `SET` would fail the long pipelines of every other client without a name.
  [A later change](first-command-hides-go-redis-8.md) has narrowed it.
