# A key that was denied within a script was neither logged nor counted

- **Found by** a model tester of access control.
- **Symptom.** 800 calls of `redis.call` outside the user's prefixes got `NOPERM`, with no log line and a denied rate of 0. A connection beyond `--max-connections`, and a denied span of a feed on a node, were not logged either.
- **Cause.** The script's host wrote the error itself. At a leader, it has neither the user nor its address.
- **Fix.** The host records the denial like any other, once for a job however often that runs. A leader declines a script at its first denial, so the gateway runs and records it.
  Both listeners log a refusal for the number of connections, and the server of calls logs each handler's denial.
- **Options.** A flag in the leader's result would change the log's format, for an event that a correct service never has.
- **Cost.** A denial at a leader keeps that script in the gateway for a while, like any other that a leader declines.
- **Test.** `TestNamedUsers/computed_keys`.
