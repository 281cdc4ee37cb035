# Scans returned deleted keys after a route moved away and back

- **Found by** a model that tested the store.
- **Symptom.** Keys that were deleted on the other group stayed in cached pages without a time limit.
- **Cause.** `addScanFill` replayed the frozen layer without the active layer's deleted spans.
- **Fix.** It skips those records, as `view.copyChanges` does. The only other caller of `GetDirtyLayers` estimates sizes.
- **Test.** `TestScanFillOmitsTheFrozenRecordsOfADeletedSpan`.
- **Cost.** None.
