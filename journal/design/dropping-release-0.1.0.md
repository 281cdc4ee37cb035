# Dropping release 0.1.0

## Problem

Eight known issues needed a running process of release 0.1.0, or a cluster below version 3. Three of them lost or duplicated writes: a kept
declaration, replica IDs that a forced catalog issued twice, and an abandoned restore without placeholders. Each fix of release 0.2.0 had
needed a second, weaker path for mixed clusters, and those paths were where the later bugs were found.

## Options

| Option | Result |
| --- | --- |
| Keep patching the mixed paths | Rejected: the faulty code is in the old binary, which no patch reaches |
| Refuse data of formats 1 and 2 too | Rejected: users would need two upgrades. Replay costs little, because its branches no longer change |
| Each group's leader commits the step to version 3 by itself | The first plan. It needs a revision of the settings that the catalog has not issued. A new group has revision 0, so it would take 1, which is the catalog's first, and then ignore that |
| **Raise the lowest protocol version to 3. The catalog commits the step first, and a group's leader only reports until it has those settings** | Chosen. It adds no log entry, and one condition in `publishLeadership`. After a full stop the clients need the catalog for their routes anyway |

The condition is evaluated at a change of leader or of settings, so it costs nothing for each operation.

## What went wrong

- With the lowest version at 3, a catalog that is forced from an empty log started at version 3. Only the step from 2 to 3 records a force that
  precedes the first entry, so that catalog took its cluster for a new one. It now starts at 2 in that case
  (`TestCatalogThatHasLostItsWholeLogCountsAsForced`).
- The epoch of a restore cannot show which command began it: that of 0.1.0 raises it too in a cluster of version 3, and so does a resumption.
  The catalog now records that a restore began at version 4, and `--abandon` refuses any other. That also removed the 4 s wait and the
  retention of 1 s which every `--abandon` had imposed for the old command's sake.
- An archive "during a move" is hard to take by polling: format 1 moved 12 MB between two polls. `create.sh` now suspends the target until
  the catalog lists the move, resumes it, and kills everything 50 ms later. For formats 2 and 3 the command then reported 0.4 to 1.4 MB copied
  in the runs that were read (measured). The phase in the archive of format 1 is not known, only that the move is unfinished.

## Checks

`upgradetest` opens the three archives, and upgrades release 0.2.0 by rolling under a checked load. Once, on real processes, release 0.1.0 lost a
move in a forced catalog and issued its versions again for three cuts. After a full stop this build recovered by itself: the moved range was
back on its target with its last write, and the three cuts stayed.
