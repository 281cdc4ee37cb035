# Archive, point-in-time restore and standby

## Problem

Undoing a bad deploy from a backup erased every sale since that backup, and nothing survived the loss of a region without a round trip for each write.
A durable [feed](feeds.md) of all keys has the needed events in one order.

## Objects

| Option | For | Against |
| --- | --- | --- |
| Numbered segments, and a manifest that is written only if it is absent | One writer at a time | Two writes a second, a conditional write that not every store has, and a read of each manifest to find a time |
| **One object whose name has its stamps and times** | A listing is the whole index. A second writer only repeats the first | A listing can miss an object that is being written, so a second one confirms each gap |

A base was to be an exact cut with a stamp. It needs none: events are whole states, so it is enough that the replay starts before the backup and ends after it.
A base is therefore an ordinary backup, and the two designs could change independently.

## Restore

| Option | For | Against |
| --- | --- | --- |
| Merge the base with sorted segments, and write each key once | The fewest writes | An hour has 3,600 segments to merge at once, and a standby needs the other method anyway |
| **Restore the base, then replay windows** | One method for a restore and a standby, in bounded memory | A key is written once for each window of 64 MiB in which it changes |

Merges use the same windows. They so collapse a hot key, but not uniform overwrites of more than 64 MiB. An external sort would, for the price of a disk on the archiver.
Only the restore of a prefix needs sorted keys, to compare them with a scan, and uses a temporary Pebble store.

A replay stores no placeholders for idempotency records, which would read every segment twice more. So `--abandon` is refused unless the state is one cut.

## Times

The plan was to map times to stamps only by the segments. An archiver that catches up after an outage knows no times, so that outage would not have been restorable.
The stamp of a time never holds a later write, so it is the first choice, and the segments' times apply only while the stamps are ahead.
At first a lead of under 1 s counted as none, so a restore printed a time up to that much after its state. The first fix took any lead from the ends of the segments.
It missed one that began and ended between two of them. That was listed as under a second, but an outage of the archiver could hide a lead of any size, and the read role may cause one of a minute.

| Option | For | Against |
| --- | --- | --- |
| Print only the time of the previous segment | No new field | Every restore states a time up to a second too early, and an outage is not restorable |
| Give each event its time, and read the segments around the target | Selects the latest possible cut | `archive status` would have to read them too. No cut has exactly the earlier writes anyway, if only one group is ahead |
| **An event states its lead if it has one, and a segment's name summarizes them** | The listing stays the index, and an event without a lead does not grow | The cut is up to that lead older than it could be |

A lead of 1 ms in a segment used to lower the printed time by up to a second; it now lowers it by 1 ms.
Two more wrong times surfaced. An ordinary point printed the end of its search, although it has all writes only up to its start.
The dry run of a prefix advised `--at` with the printed time, which selects an earlier cut than the one it had counted.

**A step back of the cluster time.** The models had put only the stamps ahead, never the times in the names. After a clock had been ahead and was corrected, the first segment with the wrong time
claimed all writes up to that time. So `--at` restored the state from the start of the error and printed the requested time, until the time had caught up. An index now revokes each time that a later
segment contradicts. The alternative, the first occurrence of a time, keeps the states of the wrong period, but has no answer for the times that the error had skipped.
That rule did not know to which time the cluster had stepped, so the times before the next segment stayed ambiguous. A review found that it also saw no step at all that was shorter than the gap between two segments,
and that exact cuts, bases, the archiver's progress and a standby kept the former time. Now each segment states the origin of its timeline, if `clock accept` has set that. The steps back are modelled and simulated, and not run on real processes.

| Option, on paper | Why not |
| --- | --- |
| A detected step revokes all earlier times | It still misses a step within a longer outage, and one false detection would cost a day of restorable times |
| Bound the step by the archiver's monotonic clock | That ends with its process |
| State the rank of the timeline too, and refuse after a skipped one | A restart of the cluster resets the rank, so a step can still be hidden |
| The catalog keeps a list of the steps | Each segment would have to wait for the catalog, which the recorder does not need now, or for a second mechanism that detects a step |
| Each start of a timeline is an epoch, and no time is claimed across a change | Every restart of the cluster would lose the times up to the next segment, also under correct clocks. Two changes between segments still look like one |

**The cause** of all those cases was that a lead was measured from the log time, which never steps back, so no event showed a step. A second `clock accept` or a restart before the next segment hid the first step,
and no segment stated the step of a restart under slow clocks. But each log entry has the leader's cluster time itself. A lead is now measured from that, and one rule follows every selection of a cut:
its time is at most that of any archived event that it lacks. The rule needs no knowledge of timelines. The marks of the steps remain, because they select the corrected occurrence of a time and need no write.

| Finding of the model, with three unstated steps in each of 200 seeds, or of reading | Change |
| --- | --- |
| Before the change, the first seed lacked a write | The rule above |
| The stamps of an idle cluster lag, so a write after the step has no lead, and followed the selected cut | The cut extends to the stamp of the target, as far as each shard's log reaches |
| A name does not tell which events of a segment follow a cut inside it, so the rule refused times that `archive status` listed, under leads of 20 s | Those times are unlisted, until each shard has passed that segment |
| The log of an hourly point is deleted | A merged segment keeps the earliest time of its events |

A Finish has only the log time of its commit, and a write without a lead at first limited no cut. [Both are closed](../bugs/backup/restore-misses-late-finish.md).

Each shard ends a segment at the present of all keys, not of its own. An idle shard's stamp would otherwise lag, and with it the cut that all shards have.

## Exact cuts

Waiting for the paused entries to apply would have added a commit to each pause. The command instead guesses a stamp, a millisecond above the reported ones, and each marker verifies it.

## Wrong guesses

- A time shortly after the end of the archive fell back to the last exact cut, up to 5 s earlier. The model test expected a refusal, which is clearer.
- A standby first recorded only its applied stamp. After a partly applied window and a deletion in the archive, a promotion could not have told that its state was no cut.
- A prepare that only stores an idempotency record did not hold the watermark back, because no feed had had an event for it.
- An archive's feed has all keys, and a key in a feed was not lent. Of 104,367 checkouts with two hot counters on different groups, 653 succeeded under an archive.
  With [events for overtaken Finishes](feeds.md) all did (one run each on a busy host: `checkout-two-counters.yaml --rate-scale 15000 --duration 8s`).
- Progress first went through the call for settings, which wrote four audit lines a second on a standby.

## Measured

All on a busy host with a shared disk, and with a local directory as the archive.

| Run | Result |
| --- | --- |
| `benchmarks/feeds -standby -rate 300000 -groups 3 -split-every 2s`, five times | Losses of 0.32, 0.63, 0.72, 0.55 and 0.48 s, and no partial transaction. The puts reached only 122,000 to 175,000/s |
| The same once, before the events were written between checkpoints | 0.12 s at 310,000 puts/s. Whether the host or that change explains the two rates is open |
| 80 s of `scenarios/chaos.yaml` under an archive and a standby | The source, the promoted standby and a restore of the latest time had the same 113,885 records |

## Independent test

| Finding | Fix |
| --- | --- |
| A standby stored an application's put, and kept it after the promotion | The epoch of a replay is exclusive in each group's fences, which moves and checkpoints already carry. The settings were the other option, but they reach a group later, so a promotion would have had to wait for each |
| The archiver started before a restore into its cluster, so its base was empty. A restore of that archive issued revision 286,098,514,068,682 after the source's 494,645,358,865,916 | A replay raises the revisions above those of its events |
| In 3 of 10 runs a promotion made `--follow` fail, because it fenced that before it recorded itself | It records itself first, and the catalog never resets that |
| `archive status` searched the start of a range by bisection, although an outage during a lead of the stamps leaves a hole. It omitted the times before the hole, or listed the hole | The holes are found separately |
| The groups admitted writes before the catalog had ended the restore, so the repeat of a failed promotion could replay changes over acknowledged writes. A group whose forced log lacked that entry refused writes for good | The catalog ends it first. `--promote`, `--resume` and `--abandon` repeat the admission |
| A seed of the exact cuts stalled: a client that only watched kept its first catalog addresses, and so never found a group whose nodes were all replaced after the catalog's | Storage nodes refer `LocateFeed` to the catalog, as they do route lookups |
| `archive run` and `--follow` used only their `--endpoints`, and would have retried forever after the replacement of those | They ask for the catalog's nodes every 10 s |

These found nothing. `chaos.yaml` ran for 70 s under five shards, two of them with two archivers, and the source, the standby and a restore had the same 112,277 records.
A proxy made S3 absent, slow, late and lossy for a minute. A feed was trimmed during an outage. The disk failed and lost its power under durable feeds in 60 seeds.
On a busy host, 27% and 38% of the `seats` transactions of `chaos.yaml` failed in two runs without an archive, and 22% in one with it.
