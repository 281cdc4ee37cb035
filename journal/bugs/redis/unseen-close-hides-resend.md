# A resend ran before the gateway saw the first connection's close

The mechanism of this entry and its tests were [removed later](resend-recognition-fails-other-calls.md).

Fixed in three steps: by a stricter proof of an open connection, by a rule that needs no close, and by a keep-alive probe.

## Problem

`TestSlowPipelineAppliesOnce/other-gateway` failed once on a loaded host: the resend applied again. That run has no trace. Each candidate was forced on its commit.

| Candidate | Forced by | Result | The observed failure? |
| --- | --- | --- | --- |
| A write, unacknowledged output or an empty socket counted as proof of an open client, if no reset followed within 25 ms | A socket filter that drops the gateway's incoming packets | Applied twice, on the same and on another gateway | Not shown. It needs a late reset on loopback |
| The sender [pauses](pause-hides-resend.md) between two commands | A pause of 300 ms | Applied twice after 1,000 bytes, and once after 32 KiB | Unlikely. The first attempt's fingerprint had 2 KiB, and the test sends 100 kB in one write |
| A child process of a parallel test has a copy of the client's descriptor until its exec, so `Close` sends nothing | A second descriptor | Applied twice if held for 200 ms or more, and once up to 150 ms | The most likely, but not shown |
| A verdict is lost between two gateways, and the repeated query finds the pipeline claimed | Found by reading | | Not shown. It needs a broken connection on loopback |

Beside the package's parallel tests, at a load average of about 110 on 32 cores, 56 of 665 plain closes had not reached the peer when `Close` returned, the latest for 98 ms.
None of 668 was late after a `shutdown`. In those three runs, 300 copies of the failed case were all refused. **So no candidate is tied to the failure.** All four are addressed.

## The fix

- **Proof is an acknowledgement.** A closed socket answers output with a reset. A probe notes how many bytes were written, and the connection was open at that time once `TCP_INFO`
  counts more as acknowledged. An equal pipeline waits for that while output is in transit or a reply is due. A lost reset returns at the next retransmission.
- A connection that ends with output still unacknowledged after 1.5 s counts as abandoned. It used to count as read after 250 ms.
- Without due output, two consecutive probes must find no close. One used to suffice, although the next saw a FIN.
- Each check has a random ID, and a repeated query gets its claim again.
- The tests' clients shut their sockets down before they close them.

**Cost,** not measured. An equal pipeline of a live client waits for the first one's next reply, instead of about 50 ms. A probe has one more system call.

## What that left open

A gateway has nothing to send if all replies are acknowledged, if the client's window is full, or if a command has run
beyond `--timeout`. A lost reset then looks like an idle client. A proxy or a copy of the descriptor even acknowledges replies. Valkey applies once, because its client does not time out.

| Option, on paper | Why not |
| --- | --- |
| A longer wait, or one derived from the round trip | A reset is never retransmitted |
| A keep-alive probe | Linux sends none within a second of the last input, and none behind a full window. Each equal pipeline of a pool would wait that second |
| Refuse after any pipeline of a second | A failover makes many pipelines that slow, and their clients are alive |

## The second fix: the age decides

No state of a socket proves that its application still waits. But a library with one timeout for a pipeline resends only after that timeout. So a pipeline that is unanswered 0.5 s
before it counts as resendable, and each equal one on another connection gets `UNKNOWN`. That ends 6 s after the last reply, at the connection's next command, or at its close.
A failover stays below that age, because the default `--timeout` answers after 1.5 s. redis-py is exempt: its timeout is per read or write, and `overlapAge` already needs no close.

- **No claim is taken.** With one, a bystander could take it from a client that times out later, and the real resend would run.
- **Cost,** not measured. Live clients that send equal pipelines of over 2.5 s on several connections get `UNKNOWN` for those that begin later. A unique first command avoids that.
- **The probes stay.** They protect clients whose timeout is between 1 s and the default, and gateways with a long `--timeout`.
- **Tests.** `resend_timeout_test.go` and `TestLostResetOfAnAnsweredPipeline`. The tests of the probes now announce redis-py, so that the age does not decide them.

## The third fix: two cases that were no limit

The second fix stated all that remained as a limit. A review found two cases in which the gateway can tell the histories apart.

- **The replies left early, the client timed out reading them, and its reset was lost.** A closed socket answers a keep-alive probe with a reset, and an open one acknowledges it.
  From 0.5 s before the client's timeout, an equal pipeline now waits for that answer, until one has come 0.5 s after the timeout. The objection above was too broad: only an idle
  connection whose last pipeline was slow needs the probe, and Linux sends it at once after a second of silence.
  go-redis 8 applied such a pipeline twice in 3 of 3 runs before, and once in 12 of 12 after (measured on a busy host, where the age decided two of those; a proxy dropped the replies and closed its socket without a packet).
- **go-redis 9 behind a proxy that closes without a reset.** Its name shows that a pipeline which was unanswered at its timeout is no bulk load. Any close then counts as a reset.

The first version kept probing each second, so the next equal pipeline could wait for most of a second. One of six live pipelines of about 1.4 s then took 2.9 s, and the later ones were refused
by its age. The probes now end at the first answer. A pipeline that the host slows beyond 2.5 s still has that effect, as it did in 1 of 3 further runs.

## The limit

The gateway's TCP peer is a proxy, or another process with a copy of the descriptor. In both histories it acknowledges every reply and probe, and then stays open or closes without a reset.

- In A, the client behind it times out, and resends.
- In B, the client reads all replies, and calls again. If the replies were late, it is a client without a name or a timeout, such as `redis-cli --pipe`.

The gateway receives the same segments at the same times, whatever it sends: TCP ends at the proxy, and RESP has no request that a client must answer. A must not run. B is a repeated call whose first
run succeeded on a connection without any fault, so refusing it would fail each repeat of a pipeline that has taken a second. The gateway runs both, except while a connection with late replies stays open.
Valkey also applies A twice if the proxy loses the replies, but once if they were only too late from the gateway. `TestCloseWithoutAResetAtTheClientsTimeout` and
`TestKeepAliveProbeDecidesAboutAPipelineThatWasAnsweredEarly` have both sides.
