# A move revived an expired idempotency record

- **Found by** a model that tested clocks and outages. It was a regression of [reboot-under-fast-clocks](../time/reboot-under-fast-clocks.md).
- **Symptom.** An idempotency key was reused after the retention, and its route moved to a group that had had an outage. The expired record
  hid the live one, so the repeat of an applied write got `ERR not applied`.
- **Cause.** Source and target each judged a record by their own extensions. The target's covered every key, including those that it acquired later.
  [Two](moves-drop-extensions.md) [other](source-outage-expires-records.md) bugs came from the same disagreement.
- **Fix.** Extensions are a map from disjoint spans to the effective expiry of each bucket, so a key has one answer. Acquire replaces the target's
  part of the map with the source's. From Release on, the source ends no bucket of the span, and the target ends them only when it applies an import.
- **Test.** `TestIdempotencyRecordsMatchModel` moves up to 16 routes between three groups. It has superseded moves, reused keys, changes of the retention,
  and outages between any two steps of a move. It runs 40 seeds; 400 passed once.
- **Cost.** A move that stalls for over 15 s prolongs its records by the stall. Each ownership entry passes over the group's extensions.
