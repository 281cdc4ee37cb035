# A resumed import keeps later writes

## Problem

Release 0.2.0 repeated one batch after an interruption: up to 32,768 keys and 8 MiB. [Parallel loads](parallel-backup.md) made that six batches of 16 MiB in each of 16 groups.
A repeated batch found its own keys, fell back to puts, and overwrote what clients had written to them since: a sold seat became free again.

## Options

| Option | For | Against |
| --- | --- | --- |
| One batch at a time | The bound of 0.2.0 | Gives up the parallel loads, and still overwrites |
| Each group records the spans that a job has loaded | Needs no progress file | The record must follow moves, and has no bound. Puts are not atomic, so it cannot cover them |
| **An idempotency key on each put**, added later | Exact, also for deletes | A second record for each key, and only within the retention |
| Save the group's revision before the puts | One number | The write role cannot read it, and a move in between makes it another group's |
| **Save each load before its commit, and the revisions of the keys before their puts** | No change of a log or a protocol. The group already remembers a job's last load | An absent key may be unwritten or deleted, so by itself it [undid deletes](../bugs/backup/resumed-import-recreates-deleted-key.md) among the puts in progress |

The puts in progress are bounded to those of 0.2.0: eight writers of 4,096 keys and 1 MiB. A writer that fails keeps its slot, or a ninth batch could begin before the run ends.
A key that had a revision and is now absent is put unless its idempotency record shows an earlier put, because it may have expired before the import reached it.

## Model

`TestResumedImportUndoesNoWriteOfAClient` runs the command's code against model groups, with lost, repeated and delayed calls, moves, kills, and clients that change the imported keys.
Each of these mutations fails it:

| Mutation | Failing seeds of 300 |
| --- | --- |
| An applied load counts as not applied | 166 |
| The inquiry does not raise the revision first | 243 |
| A group gets a second load while the outcome of the first is unknown | 51 |
| Resumed puts ignore the saved revision | 218 |
| They skip a key that has become absent | 38 |
| They include the part of their batch that was loaded as a table | 25 |

## Cost

An import of 1.5 million existing keys (159 MiB, so all as puts) into two groups on tmpfs, measured alternately on a busy host, validation included:
3.1, 2.6 and 2.7 s before, and 3.6, 3.5 and 3.6 s after. The scan for the revisions and the more frequent saves were not measured separately.
A table file costs one more save of the progress, which was not measured.
