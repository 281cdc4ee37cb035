# Many clients that read one large value took a leader to four times its memory budget

- **Found by** a model that stressed nodes.
- **Symptom.** 1,800 clients that each read 1 MiB took a leader with a budget of 256 MiB to between 843 and 1,446 MiB.
- **Cause.** The outbox of a read task or log entry kept one buffer for each connection until its end. The send limit saw neither
  the capacity of the sent ones nor the contents of those under 128 KiB.
- **Fix.** After each MiB of results, an outbox sends all its frames and drops its surplus buffers.
- **Test.** `TestOutboxOfManyConnectionsHoldsFewBytes`.
- **Cost.** A task with over 1 MiB of results may send a connection several frames instead of one.
