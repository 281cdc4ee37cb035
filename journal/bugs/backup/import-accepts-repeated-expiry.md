# An import accepted a line with two expiry times

- **Found by** a model that read the code.
- **Symptom.** The last `expires_at` of a line won without notice.
- **Cause.** The parser counted repeats of the key and the value only.
- **Fix.** It refuses the line.
- **Test.** `TestRepeatedExpiryIsRefused`.
- **Cost.** None.
