# SIGTERM reset a busy ioredis client, which resent an applied command

- **Found by** a model that tested the clients.
- **Symptom.** One `INCR` applied twice if the client's event loop was busy for 500 ms while its gateway shut down.
- **Cause.** The gateway closed its socket after 250 ms without input. The client's next write drew a reset, and Node discarded
  the replies that it had not read.
- **Fix.** During a shutdown the gateway ends its output, and discards input until the client closes: for up to 30 s after the
  last reply to a multiplexed client, and 6 s after that to another pipeline with a write.
- **Test.** `TestShutdownResetsNoMultiplexedClient`.
- **Cost.** A paused client delays the exit by that time.
