# A counter's idempotency records caused size splits without end

- **Found by** a model that tested handoffs.
- **Symptom.** A route with 313 MiB of one counter's idempotency records was split once a second, each time by a few bytes.
- **Cause.** The size counted data and idempotency records, but the midpoint only data. Nothing checked that the cut divided the bytes.
- **Fix.** The store searches the larger of the two namespaces. The sampler reports the cut only if each side has 5% of the bytes, or if
  it bounds a key that has as much; such a cut is not shortened. So the counter gets its own route in two splits, and then a
  `single_hot_key` skip.
- **Tests.** `TestMidpointCountsIdempotencyRecords`, `TestMiddleKeyDividesTheBytesOrBoundsALargeKey`.
- **Cost.** Up to four more size estimates for each report of an oversized route.
