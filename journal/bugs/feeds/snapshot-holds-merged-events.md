# A snapshot keeps the files of deleted events if they belong to several feeds

- **Found by** a model tester of disks and rebuilds, on real processes, in a test of [an earlier fix](snapshot-holds-deleted-events.md). It is open.
- **Trigger.** The events of several retained feeds have filled the disks, and a slow rebuild runs beside writes.
- **Symptom.** With 16 feeds, the sender kept 17 MiB of events beside 161 MiB of deleted ones. With one feed, it kept 65 MiB beside 34 MiB. No write was refused (measured).
- **Cause** (from reading). Merges put the chunks of several feeds into one file. `Export.OmitFiles` needs one checkpoint's deletions to cover all tables of a file,
  but those name only some feeds, and never the keys between two feeds. The current version keeps such a file too, because no table of events is merged during a snapshot.
- **Options, not tried.** End merged tables at the bounds of feeds, with a region for each feed. Or accumulate the deletions of a snapshot, and extend each to the previous feed,
  which still frees a file only with its newest event.
- **Test.** `TestSnapshotHoldsNoDeletedEventsOfSeveralFeeds`, which is expected to fail.
