# One damaged TLS record disabled a connection's write timeout, and blocked the shutdown

- **Found by** a model reviewer that compared the code with crypto/tls.
- **Symptom.** A client that read no replies sent one invalid record. The gateway still ran 60 s after SIGTERM.
- **Cause.** Only the goroutine that reads ahead timed a blocked write out. A TLS read takes the output lock to send an alert or a KeyUpdate, whatever its deadline, and the blocked write held that lock.
- **Fix.** The write checks its own timeout each 100 ms, below TLS, where an expired deadline does not damage the session. A separate timer would have been a third goroutine on the connection's state.
- **Cost.** None.
- **Test.** `TestDamagedTLSRecordDisablesNoWriteTimeout`.
