# The padding for go-redis reached clients that cannot parse it

No release has the bug.

- **Found by** a model reviewer of [that padding](late-reply-causes-resend.md), and shown by a model tester on real processes.
- **Symptom.** A connection began with a lowercase `hello`, and sent an `INCR`, 0.5 to 2 s of scripts and a `GET` of 1 MB in one pipeline, on loopback. ioredis 5.6 without its ready check failed with
  `Protocol error, got "|" as reply type byte`, in two of two runs. `valkey-cli --pipe` counted 32 replies instead of 29. With commands from its standard input, `valkey-cli` once ended with `Unknown reply type: 11`.
- **Cause.** To protect go-redis 9.0, 9.1 and `DisableIdentity`, the gateway sent attributes to each unnamed connection with that first command. Other clients can send the same bytes.
- **Fix.** Only a connection that names go-redis gets attributes. ioredis and `--pipe` then got their replies as before.
- **Cost.** `late-reply-causes-resend` is open again for an unnamed go-redis 9. That needs a link of a few Mbit/s, whereas the padding failed other clients on any link.
- **Test.** `TestUnnamedClientGetsNoPadding`. `TestLateLargeReplyOfEachGoRedis9WaitsForTheRateOfItsLink` expects a failure for the unnamed versions.
