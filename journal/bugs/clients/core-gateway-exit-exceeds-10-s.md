# A gateway without an open transaction took 12 s to exit

- **Found by** a model that tested the fixes for SIGTERM, which caused it.
- **Symptom.** A pooled connection that wrote 5 s after the signal kept the process alive for 12 s.
- **Cause.** It was served for 6 s, and the [wait for its close](../redis/clients-sigterm-busy-ioredis-applies-twice.md) added 6 s.
- **Fix.** For a connection that has paused, that wait ends 9 s after the signal.
- **Test.** `TestPooledConnectionDelaysNoExitBeyondTheDrainTimeouts`.
- **Cost.** None.
