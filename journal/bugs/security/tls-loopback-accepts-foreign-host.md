# An HTTPS listener on loopback accepted any `Host`

- **Found by** a model that read the security code.
- **Symptom.** The manual promised a loopback `Host` on loopback, but the check was off with credentials.
- **Cause.** A certificate may name other hosts, so the check had been left out.
- **Fix.** The listener accepts loopback hosts and those of its certificate.
- **Test.** `TestLoopbackListenerWithTLSRefusesAForeignHost`.
- **Cost.** None.
