# One late and large reply outlasted the timeout of go-redis on a slow link

Fixed for go-redis 9 with its name. `late-reply-causes-resend` stays open for go-redis 8, 9.0, 9.1 and `DisableIdentity`.

- **Found by** a model tester of the [abort](send-buffer-delays-abort.md).
- **Symptom.** A pipeline had an `INCR`, 2 s of scripts and a `GET` of 1 MB. At 2.1 Mbit/s, go-redis 9.24 applied it four times, and Valkey once.
- **Cause.** The line of an abort cannot interrupt a reply, and the rate of the link is unknown before the first large write.
- **Fix.** If a write of such a pipeline would not arrive in time at 128 KiB/s, the gateway first sends RESP3 attributes, which go-redis skips, and times their acknowledgement (`link_rate.go`).
  It writes once the measured rate suffices, and otherwise aborts 0.5 s before the client's timeout.
- **Two more causes,** which also weakened the wait for the send buffer, for every go-redis. The size of a write left out the large values that a batch still held.
  And the last write of a pipeline of several reads counted as that of a new one, because the backlog restarts before it.
- **Second fix.** At first only a go-redis with its name and RESP3 got attributes. But its parser skips them with RESP2 too, so those connections get them as well.
- **Result.** Measured on loopback with HTB, three pipelines at each rate. At 1.8, 2.1 and 2.6 Mbit/s, each applied once, and was aborted after 4.7 to 4.8 s. At 100 Mbit/s each succeeded. No long round trip was measured.
- **Cost.** On a fast link, such a pipeline gets about 100 KiB of padding. On a slow one the padding takes time, so a reply that would just have arrived is aborted. A raw reply of go-redis includes the attributes [within its array](padding-reaches-raw-replies.md).
- **Limits.** A proxy acknowledges what it has not delivered, and a token bucket may pass more than 64 KiB at once. Both make the link seem faster.
- **Tests.** `TestLateLargeReplyWaitsForTheRateOfItsLink`, `TestLateLargeReplyOfEachGoRedis9WaitsForTheRateOfItsLink`, `TestGoRedisSkipsThePaddingBeforeALateLargeReply`, and `TestLateLargeReplyCausesNoResend` for the rest.

| Option | Why not |
| --- | --- |
| The rate of one round of 64 KiB | Measured 449 KB/s on a link of 250 KB/s, because the first segments pass at once. The pipeline applied four times |
| As much padding in transit as arrives before the client's timeout | The line came after 4.97 s or later, and one of two pipelines at 2.1 Mbit/s applied twice |
| Leading zeros in a length as padding, which go-redis 8 accepts | Not tried. hiredis rejects them, and with lowercase names it counts as go-redis 8, so its calls would fail on fast links |
| Attributes for each connection that begins with a lowercase `hello`, as go-redis 9 does | Built and undone: it [broke other clients](padding-reaches-other-clients.md) on fast links |
| Attributes after a lowercase `client maint_notifications`, which go-redis 9.24 sends also with `DisableIdentity` | From reading alone: after the first error reply, the other connections of its pool omit it |
| Abort before each late and large reply | It fails them on fast links too, which are far more common |
| Close the connection within the reply | go-redis retries after that |

**Why go-redis 8 stays open.** Before the first large write, a fast link and a slow one show the gateway the same bytes and times. Once a value has begun, version 8 reads its stated length and retries after any error of the socket.
So the gateway must send the value and risk a resend, abort on fast links too, or send padding first. The only padding that version 8 skips is in numbers, and hiredis, whose connections can have the same bytes, rejects it.
Each choice fails one of these clients.
