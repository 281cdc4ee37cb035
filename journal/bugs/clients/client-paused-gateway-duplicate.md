# A repeat applied twice after it had waited in a socket

- **Found by** a model that tested the Go client.
- **Symptom.** A write with `WithFirstAttempt` waited for 50 s at a paused gateway, and applied after the record of its
  other attempt had expired.
- **Cause.** The age of an attempt is relative, and nothing added the time in sockets. A record outlives its retention
  by only 30 s, whereas a session is accepted for five minutes.
- **Fix.** An attempt was sent after the birth of its session. From cluster version 3, a group refuses the session if
  that birth, less the age, is not after the last write whose record it has forgotten. A client that still waits starts
  a new session, and sends the true age.
- **Test.** `TestDelayedRepeatDoesNotApplyAfterItsRecordExpires`.
- **Cost.** With a retention below about half a minute, clients change their session more often, at one refused attempt
  each time.
