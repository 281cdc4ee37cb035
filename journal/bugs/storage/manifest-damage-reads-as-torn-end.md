# Damage in the middle of the manifest deleted the newer tables

**Found by** a model that reviewed the use of Pebble's record log.

**Symptom.** One flipped bit in the manifest's second record deleted all four tables of a replica, without a log line or a quarantine. The
group rebuilt it, but on the survivor of a forced recovery those tables would have been the last copy.

**Cause.** Pebble's reader reports any invalid record as the end of the log, and `Open` removes the files that the manifest does not list.

**Fix.** Each record is synced before the next is written. So an invalid record that the intact first chunk of another follows is damage, and
gives `ErrCorrupt`. The search tries each offset, because the damaged field may be the size. It ignores middle and last chunks, which a power
loss can leave of a torn record.

**Cost.** `Open` holds the manifest in memory. Damage of the last record still looks like a torn write.

**Tests.** `TestDamageBeforeTheLastEditOfTheManifestRemovesNoTable` and `TestChunksOfTheLastRecordAreNoLaterRecord`.
