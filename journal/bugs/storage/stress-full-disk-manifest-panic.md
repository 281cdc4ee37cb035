# A node panicked if its disk was full when Pebble started its next manifest

- **Found by** a model that stressed nodes on small file systems. It had been a known risk before.
- **Symptom.** `panic: pebble: MANIFEST create failed: ... no space left on device`, in about one run of four.
- **Cause.** Space was allocated only to the current manifest, and a failed allocation was ignored. Pebble treats every
  failed write of a manifest as fatal.
- **Fix.** A spare file holds the space of the next manifest, and is renamed when Pebble creates that. No ingestion,
  excision or compaction starts unless both files have room for it; a checkpoint then fails and is repeated, as after any
  full disk. Where no allocation helps (the marker file's directory entry, copy-on-write file systems), the write waits for space.
- **Rejected.** Waiting alone: Pebble holds its manifest lock meanwhile, which also blocks the store's statistics and size estimates.
- **Wrong guess.** That creating the store's directory before Pebble does is harmless. Pebble syncs only the parents of
  the directories that it creates, so a power loss took the whole store. The existing crash tests showed it.
- **Tests.** `TestNextManifestStartsOnAFullDisk` and `TestManifestWaitsForSpaceThatCannotBeAllocated` both panic without
  the fix. `TestRestartUsesTheSpaceOfTheSpareManifest`.
- **Cost.** 8 MiB of disk for each replica. A store that is closed during such a wait still ends its process.
- **Since.** The [own engine](../../design/tiered-compaction.md) has replaced this fix and its tests: a failed write of the manifest is an ordinary error, which `TestChangeThatTheManifestHasNoSpaceForLosesNothing` checks.
  It replaces a manifest after about 1 MiB of edits, so the original trigger, one of 4 MiB, was not reached. A real node survived a full disk four times with manifests of 1 to 2 MB (measured).
