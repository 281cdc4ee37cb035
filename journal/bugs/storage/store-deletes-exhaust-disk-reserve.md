# Deletes on a low disk filled it completely, and the group never wrote again

- **Found by** a model that tested the store. Another predicted the same for expiry, which a test confirmed.
- **Symptom.** After half of 3.4 million scattered keys were deleted, all three disks had under 13 MiB free, and every
  checkpoint, rewrite and compaction failed.
- **Cause.** Deletes were admitted at any free space, and nothing was kept for the work that frees it. A rewrite only cuts the
  files that it overlaps, so a pass first needs as much space as all tables over one key. Compactions competed for the same space.
- **Fix** (`store/disk_space.go`).
  1. The reserve includes those overlapping tables. If that is what refuses writes, they are merged.
  2. No compaction starts whose output might not fit; the reclaimer merges deep regions instead.
  3. On a low disk the reclaimer makes one pass in key order, finishes every file that it has cut, closes and deletes files
     at once, and starts a region only if its live records fit.
  4. Once half of the base reserve is used, deletes are admitted in portions, and shed until the reclaimer has examined the last one.
- **Wrong guess.** That one copy of the overlapping tables is enough. The reproduction passed, but a test on a smaller disk stalled
  in one run of three: a pass holds the files at its start as well as those at its cursor, and its own output widens the overlap.
  And that a rewrite should use whatever space there is: one run in 25 ended with remainders of 30 kB that each held a file of 8 MiB.
  Such remainders now go first, as regions of their own.
- **Rejected.** Refusing deletes below a fixed level: if another program has filled the disk, they are the only way out.
  Punching holes into cut files: pins and open iterators share them.
- **Tests.** `TestDeletesOfScatteredKeysFreeALowDisk`, `TestExpiryOfScatteredKeysFreesALowDisk`,
  `TestCriticalDiskAdmitsDeletesInPortions`, `TestDeletesAreShedWhileTheStoreDelaysThem`.
- **Cost.** Writes are refused earlier, by up to a fifth of the disk while many tables overlap. Deletes on a nearly full disk are slower.
  [Followers with smaller disks](followers-fill-their-disks.md) needed another fix.
