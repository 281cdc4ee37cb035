# A group with far more data than memory

One group of one-core virtual machines held 100 million records (15 GB). [docs/data-size.md](../../docs/operate/sizing.md) has the
set-up and the current figures. The machines were available for 50 minutes, so most comparisons here are single runs.

## Loading

The preload wrote 64 ascending stripes, so every checkpoint overlapped all earlier ones. Compaction took 57 to 67% of the
processor after the first gigabyte, at 85,000 puts/s. In key order, tables are ingested into the last level: 113,000 puts/s,
limited by the client's window. Stripes remain for presplit datasets.

## A rebuild that never ends

The leader kept at most 4 GiB of log during a snapshot, then started again. 60 GB at 64 MiB/s takes 15 minutes, so more than
4.6 MB/s of writes meant no rebuild at all. A follower that was silent for 30 s lost its log too, so a reboot cost a full copy.

| Option | Assessment |
| --- | --- |
| The receiver spools the log during the copy | Spares the leader's disk, but Raft cannot append to a follower without the preceding entry: it needs a second log and a second protocol. Not built |
| Raise the snapshot's rate with the write rate | Takes the CPU from clients when they need it most, and bounds nothing. Kept only as a floor for the pause below |
| Bound the log by the state's size and the free disk | No new protocol. Chosen (`retention.go`) |

A rebuild under 70,000 puts/s then finished with 4.6 GB of log. On one machine, a follower of a 1.2 GB group that was away for 45 s
caught up from 360 MB of log in 1.8 s.

The snapshot's iterator kept every table of its version, which compactions may rewrite entirely during a long copy. It is now
replaced every 4 MiB under a `pebble.Snapshot`. A test shows that the tables are released; the saving was not measured.

## What the first rebuilds showed

The retention was the known fault. These were not known:

1. **The catch-up hurt more than the copy.** After the snapshot, Raft sent 16 MiB of old entries at once, which queued on the
   leader's link. At 15 GB, 65% of the puts failed for the 63 s that it took. The first guess was the synchronous reading of the log
   on the Raft executor, but the delay matched the window divided by the link's rate, also for the snapshot's window of 4 MiB.
   Both windows are now 1 MiB, plus the log's growth in one tick for entries, so that a follower gains at any write rate.
   Three rebuilds of 266 MB under 60,000 operations/s on two-core machines: worst seconds of 577, 765 and 450 ms before;
   101, 71 and 71 ms after; 5.1 to 6.7 s before and 5.2 to 5.8 s after.
2. **The copy took a one-core leader's last third.** At 60,000 puts/s and about 40 MB/s, seconds had a p99 of 58 to 168 ms, and
   five had timeouts. The sender now pauses four times as long as a chunk took to read, which includes the wait for the processor:
   25 MB/s, p99 17 to 50 ms, no failure. The price is a longer time with two replicas, and more log: 2.8 GB took 49 to 53 s
   on two-core machines without the pause, and 2.6 GB takes 77 s on one core with it.
3. **A leader's restart stopped the group until the copy ended.** The other follower was elected with the empty replica's vote, and
   could commit nothing. The restarted leader needed a new term, which only a leader that had committed would start. It was still
   waiting after 69 s. A leader now also renews its term after 300 ms without a commit: 0.5 s.
4. **A healthy follower was offered a snapshot.** It answered an append of the old term with index 0 in the new one, and Raft took
   that for an empty log. Such responses are now dropped.
5. **A follower that was away for 40 s still got a snapshot.** While the leader renews its term it has no followers' progress, and a
   tick in those 9 ms truncated the log. That is the probable cause: a test reproduces it, but the run's logs do not prove it.
6. **A rebuilt replica was ready 4.6 GB too early**, at the first entry after its start. It now reports that it is recovering while
   it lacks 1,024 entries or has 128 MiB to apply, and with that backlog it hands over leadership if it is elected.

Not done: a replica with old data stages the snapshot beside it. Deleting the old data first would halve the disk needed, but a node
would then destroy a copy by itself.

## Gets from the disk

Filters (125 MB) and indexes (about 110 MB) were four times the block cache, so a get loaded a whole filter and a 64 KiB index block.

| Step, each on top of the last | Uniform gets/s |
| --- | --- |
| Start | 2,000 at p99 133 ms; 1,900 served of 4,000 |
| No last-level filters above 32 block caches of data | 4,000 at p99 94 ms; 1,200 served of 8,000 |
| 4 KiB index blocks, 16 more read workers, admission | 4,000 at p99 37 ms; 7,400 served of 9,000 |

The last three were not separated, and that replica had been rebuilt into tables of 64 MiB. In `BenchmarkColdGet` with the
same ratio of data to cache, small index blocks alone gained nothing (29 to 31 µs of CPU time a get); with the filters off, 20 µs.

The collapse under overload was admission's. Its limit falls only when the backlog exceeds half of it, and starts at 16,000 gets;
the deadline of 1 s kept the backlog below that. Nothing was shed, so the scheduler saw a utilization of 1%. Reads at four times the
permitted latency now lower the limit whatever the backlog, and the same overload shows as 396%. It still takes seconds to fall.

Once such overload was visible, the scheduler overreacted: the checker's final burst of 8,192 gets set the group's capacity to
1,769/s, and 15 routes, over 3 GB, moved for a load that had ended. Since bb79e8e a large copy waits for a lasting overload.

## A sale

On the virtual machines, puts on 200,000 of the 100 million records ramped to 150,000/s, and three more groups shared three two-core
machines. In three runs, 0.6% failed while one target was overloaded, 47% because the targets had too little free disk to take routes,
and 0.3% after a move for byte balance. Most seconds had a p99 of 40 to 130 ms.

The sale was repeated on one shared machine with 30 million records. [docs/data-size.md](../../docs/operate/sizing.md) has the last four runs;
these came before them:

| Cores of a group | Peak | Commit | Failed | Clean seconds of 40 | Remark |
| --- | --- | --- | --- | --- | --- |
| One | 250,000 puts/s | f248949 | 0 | 5 | The generator was late in 24 seconds |
| One | 150,000 puts/s | f248949 | 0 | 20 | The split came 13 s after the ramp |
| One | 200,000/s, half gets | f248949 | 115 | 22 | Cause 1 |
| Two | 150,000 puts/s | b12421f | 0 | 38 | No split was needed |
| Two | 600,000 puts/s, three runs | b12421f | 15 to 44% | 3 to 5 | The generator was late from the middle of the ramp on |
| One | 150,000 puts/s | b12421f | 11% | 7 | Cause 2, on an overloaded machine; its check was not completed |
| Two or three | 500,000 puts/s | a98f7bf | 77% | 5 | Another cluster overloaded the machine. All four groups stalled together, probably on the disk |

Where three replicas share a core, the split is late: the capacity estimate assumes a whole core, and falls only when the group sheds.
In the last row the estimates fell to about 1,000/s, and the scheduler made some twenty useless changes before the stall ended.
Two causes of failures were the product's:

1. **Gets failed in a handoff whose source's followers were cold.** [handoff.md](../design/handoff.md#followers-that-wait-for-the-disk) has the fix.
2. **The sale hit a route in a paced move.** 160 MB had been moving for byte balance for 10 s when the ramp began. Each operation
   speeds the sweep up by 128 bytes, but chunks of 32 KiB bound it until the target has shed for a second. The target was overloaded
   from the ramp's ninth second, and the move ended three seconds later. A span with 20,000 operations/s that has imported 32 MiB now gets
   chunks of 512 KiB at once. The target attributes operations to spans by sampling, because a threshold on their total would
   unpace its cold moves during every relief. The first version used the urgent sweep's single chunk of 128 KiB, which on a target with
   a queue is hardly faster than three paced ones. Only a simulated test shows the gain.
