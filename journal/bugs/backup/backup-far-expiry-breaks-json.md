# An expiry after the year 9999 broke JSON output

- **Found by** a model that tested backups.
- **Symptom.** `get --json` failed, and no `scan --json` could pass that key.
- **Cause.** RFC 3339 has no such year, and the encoder refused it.
- **Fix.** `expires_at` then has the last time of the year 9999, and `expires_at_ms` the exact one.
- **Test.** `TestExpiryAfterTheYear9999IsValidJSON`.
- **Cost.** None.
