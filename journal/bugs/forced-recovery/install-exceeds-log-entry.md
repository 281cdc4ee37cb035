# A recovery never ended if an old copy had many owners

- **Found by** a model that compared the size of an Install with the limits of routes, and confirmed on real processes.
- **Symptom.** A group was forced from a log with one span. Its keys had since become 9,000 routes with bounds of 4 KB, alternately in two other groups, well within their 56 MiB each.
  The recovery repeated forever, with the forced group serving nothing and all others sealed.
- **Cause.** An old copy is cut wherever its owner changes, so its Install had 36 MB, and an entry holds 32 MiB. Only the cluster's 768 MiB of routes bound it. The test of the size had a single owner.
  Two more limits lay behind this one. The group's next inventory can exceed a frame of 64 MiB, and so can the directive that lists all those copies after their discard.
- **Options.** One handoff for all owners would need a new rule for who deletes a copy. It would not suffice either, because the routes that the forced group keeps cut the copy too.
- **Fix.** An Install takes entries of 1 MiB, which the sealed state stores until the last one. An inventory has pages of 1 MiB, each named by its first key, so a preview stays well-formed while routes change.
  One discard starts at most 500 handoffs, highest generation first, and the command repeats it.
- **Found after that.** With 18,000 copies the catalog's leader stalled for 25 s at a time, because each route was compared with each copy. They are now indexed by group and key.
- **Tests.** `TestInstallOfACopyWithManyOwnersTakesSeveralEntries`, `TestRecoveryOfACopyWithManyOwners`. The model of the transitions divides every Install, and repeats its parts late.
- **Cost.** None outside a recovery. With 18,000 copies, 74 MB of bounds, two recoveries in a row took 32 s and 26 s, and the discard 190 s (measured once, on real processes of an overloaded machine).
  In an earlier such run the discard failed after 41 s, and its error was not kept. One catalog call of over 10 s was enough to end the command, so it now waits a minute; that cause is a guess.
- **Released copies.** Those are not retained, so they bypassed the 500, and a forced log's one released span is cut like an owned one. A plan now retains those beyond 500
  (`TestPlanRetainsReleasedCopiesBeyondTheLimit`). A queue in the catalog would spare the operator that discard, but needs a new state for a rare case.
