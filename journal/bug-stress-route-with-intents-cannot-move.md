# Bug: stress-route-with-intents-cannot-move

- **Found by:** a model that tested limits.
- **Symptom:** A route with over 20 MiB of intents cannot move.
- **Cause:** A release record must fit one log entry.
- **Fix:** None; the bug is open, and no fix was tried. Its test is marked as expected to fail.
- **Test:** `TestSpanWithTheIntentsOfTwoFullTablesWaitsToMove`.
- **Cost:** None.
