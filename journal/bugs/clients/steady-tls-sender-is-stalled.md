# A steady sender of a large frame was closed as stalled

- **Found by** a model that reviewed the assumptions about outside code.
- **Symptom.** While another large frame waited, a client that sent 20 KiB/s over TLS was closed, in 3 of 3 runs. Without TLS it never was.
- **Cause.** The check counted decrypted bytes, and crypto/tls returns nothing until a record of 16 KiB is complete.
- **Fix.** It counts the bytes of the socket, for one atomic addition a read.
- **Test.** `TestSteadySenderIsNotStalled`.
