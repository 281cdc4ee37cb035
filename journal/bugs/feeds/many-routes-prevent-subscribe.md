# With many routes, a first subscription times out on every attempt

- **Found by** a model tester of feeds, on real processes.
- **Trigger.** A channel or prefix lies beyond about 15,000 routes whose neighbours are on other groups.
- **Symptom.** With 18,000 routes on an idle cluster, 9 of 9 commands timed out.
- **Cause.** A new reader locates its whole span, in answers of 1,024 pieces that are `locateInterval` apart. The gateway closes the reader at the
  timeout, and the next one starts from the first key.
- **Fix.** The reader asks for the next page at once, and continues in key order, so a piece that a group keeps sending back delays no other. A truncated
  answer names no group for its rest, which used to go to a wrong one. A gateway keeps its reader of messages for 30 s after a timeout.
- **Elsewhere** (from reading).
  - The division of pieces among owners, a barrier's set of passed keys, and the search for the present were quadratic in the routes.
  - Each answer visited all pieces. Pollers now keep their progress, and waiting answers share one pass.
  - A request had all pieces of its group, and could exceed a frame. It now has at most 512 KiB.
  - A stream located its span again after the search for the present had done so.
- **Result.** With 50,000 routes that alternate between two groups, `SUBSCRIBE` took 0.5 to 0.7 s and `FEED.READ` 0.5 to 0.6 s (measured, with the cluster
  on four cores). Each `FEED.READ` still costs time in proportion to the routes of its prefix.
- **Tests.** Those in `internal/access/watch/reader_test.go`, and `TestTruncatedLocationNamesNoGroupForItsRest`.
