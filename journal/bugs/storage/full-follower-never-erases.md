# A follower without a free byte neither erased its store nor started again

- **Found by** a model that tested small disks on real processes. The author of [the erasure](follower-with-smaller-disk-fills.md) had suspected the failure of the start.
- **Symptom.** A catch-up filled the disk. The follower stopped for the erasure, kept its files, and refused every start for lack of space.
- **Causes.** Pebble writes to its unused log when it closes, and that error skipped the erasure. A start needed 256 KiB, and a second one 8 MiB for another manifest.
- **Fix.** The erasure ignores that error. A start on such a disk removes Pebble's previous manifest, and the spare one if need be, and allocates only what the first manifest needs.
  The database does not change until the usual allocation succeeds.
- **Tests.** `TestStoreIsErasedWithoutFreeSpace`, `TestStoreStartsWithoutFreeSpace`, `TestRepeatedRestartsNeedNoMoreSpaceThanTheFirst`.
- **Limits.** The manifests' space lasts for two starts if something takes all free space after each. Later ones need about 512 KiB and the manifest's size.
  A catch-up can still take the last byte, because the log is paced by the entries that have applied.
