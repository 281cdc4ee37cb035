# With TLS, SIGTERM cut a pipeline that had arrived

- **Found by** a model that tested the Redis protocol.
- **Symptom.** 440 of 450 `INCR`s were answered before the close. redis-py sent all of them again.
- **Cause.** The gateway looked for more input in the socket, but TLS had already moved the last records to its own buffer.
- **Fix.** It looks with a non-blocking read through TLS (`rawSocket`).
- **Test.** `TestShutdownAnswersReceivedRecords`. The tests of closes run with and without TLS.
- **Cost.** None.
