# Bug: read-only-script-unknown

- **Found by:** a model that tested scripts.
- **Symptom:** A read-only script got `UNKNOWN`.
- **Cause:** It shared a round with a write whose outcome was unknown.
- **Fix:** A job that wrote nothing is reported as not applied.
- **Test:** `TestJobThatOnlyReadsHasNoUnknownOutcome`.
- **Cost:** None.
