# With TLS, replies took 8 to 16 s

- **Found by** a model that tested the Redis protocol.
- **Symptom.** A client that wrote each command separately got about 1,000 replies a second, and no timeout.
- **Cause.** A TLS read returns one record. So each command was a batch, and each short read restarted the arrival clock.
- **Fix.** A read continues without blocking until TLS and the socket are empty, or the buffer is full.
- **Test.** `TestSeparateWritesShareTheirTimeout`.
- **Cost.** One more system call for each batch with TLS.
