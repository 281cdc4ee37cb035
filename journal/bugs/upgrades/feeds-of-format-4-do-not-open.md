# Formats had changed within cluster version 4

Found by a model developer, who compared the tree with release 0.3.0 (0f65ad04), and independently by a model tester of the core on real processes:
with any feed, the upgrade emptied every storage replica, and an old `watch` silently lost 6 of 20 events. That tester's four scripts now pass. Archives, moves by files and their relatives were written while version 4 was
unreleased, so they used it, and some changed its encodings. No release had these faults.

| Change | Effect beside release 0.3.0 | Now |
| --- | --- | --- |
| A byte in each feed's definition; no gap in a feed's checkpoint | A directory with a feed did not open, and each build rejected the other's settings entry | The byte from version 5; the gap is back |
| Four flags instead of one in an event's header | Stored events, and those of the other build, were misread: wrong stamps, and puts as deletes | The old header, after an optional extension |
| A lead in an event | Blocks split at other sizes, so the replicas' stamps diverged | From version 5 |
| Keys of feeds are lent | One entry lent a key on one replica, and locked it on another | From version 5 |
| Chunks are stored before their checkpoint | After a snapshot or a return to 0.3.0, that build would store and deliver those events again (by reading) | From version 5; before, both are ingested at once |
| Tables in entries and snapshots, span deletions, write lists, fenced deletes, exclusive restores, archives, lineage, fetched directives, backup parts | Undecodable, or ignored | From version 5 |
| A directive omits its routes after a report that has asked for small ones | A later leader of 0.3.0 would apply an empty update (by reading) | From version 5 |
| The outcome `RunDiverged` | Malformed for a gateway of 0.3.0, also at version 5 | Encoded as `RunDeclined` and one byte, which that gateway ignores |
| `DeletePrefix` took a stamp for proof of span deletions | It sent an unknown opcode | The engine answers it below version 5, and the client deletes each key |

**The extension** begins with the bytes `80 00`, a varint that no encoder writes. A version byte in each block was the alternative, but the blocks of one answer can be from both
versions, and an old reader needs them converted either way. A reader says that it accepts extensions; for any other the replica removes the leads.

**Cost.** An overtaken write of a lent key has no form that both an old `Watch` and an old `Mirror` read correctly: the first needs the event, and the second would keep it as the
latest state. So such a reader gets `ErrCursorExpired`, with a reason that names the release, and the upgrade step is to upgrade readers before the last node.
An extension takes 3 bytes and its lead.

**Tests.** `TestFeedsOfVersion4AreEncodedAsInTheirRelease` and `TestLoansOfVersion4ApplyAsInTheirRelease` have hashes that 0.3.0 has computed.
`TestStoredEventsOfFormat4AreRead`, `TestFeedHasEachWriteOfASaleDuringTheRollingUpgrade`, `TestPrefixIsDeletedOnNodesOfThePreviousRelease`,
`TestEventExtensionsAreRemovedOrRefusedForVersion4`, and the tests of mixed builds, which now run for 0.2.0 and 0.3.0.
