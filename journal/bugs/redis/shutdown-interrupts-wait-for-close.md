# SIGTERM could still reset a busy ioredis client

- **Found by** a rare failure of `TestShutdownResetsNoMultiplexedClient`.
- **Symptom.** The gateway closed its socket without the [wait for the client's close](clients-sigterm-busy-ioredis-applies-twice.md).
- **Cause.** `Shutdown` sets its flag, and then interrupts each connection's read. A connection that had seen the flag in between was
  already waiting, and took the interrupt for the end of that time.
- **Fix.** It continues to wait after a timeout that precedes its own deadline.
- **Test.** `TestShutdownInterruptsNoWaitForAClose`.
- **Cost.** None.
