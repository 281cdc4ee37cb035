# The scrub omitted extended idempotency records

- **Found by** a model that read the code. It followed the fix of [reboot-under-fast-clocks](../time/reboot-under-fast-clocks.md).
- **Symptom.** Replicas had equal digests although they differed in a record that an outage had extended, or in the directory of buckets.
- **Cause.** The hash skipped each record after its stored expiry, and never covered the directory.
- **Fix.** It uses the expiry rule of all other reads. From cluster version 3 it covers the directory, except `requestKeyExpiry`, which differs between replicas.
- **Tests.** `TestDigestCoversExtendedIdempotencyRecords`. `TestIdempotencyRecordsMatchModel` compares the digests of a replica that restarts and one that
  removes nothing; 300 seeds passed once.
- **Cost.** Each round encodes the directory.
