# A low disk refused writes while it held old events

Three replicas with disks of 400 MiB took 24 MB/s of overwrites of 3 MB of keys, in a durable feed. Once the disks were low, 3,062 of 21,500 writes were refused, with over 200 MB of events on each (measured).

**Cause.** Only a checkpoint deletes events. It left the base reserve free, which is less than the events up to the end of the next one. And if something else filled the disk,
the refused writes caused no checkpoint, so the next one was up to 10 s away. The existing test wrote 2 MB/s.

**Fix.** A checkpoint also frees twice the size of its own events, and each measurement of the disk starts one if events should give way. The same load then had no refusal in 28,540 writes,
and kept about 60 MB fewer events. Both apply only near the reserves. A disk that something else fills at once still refuses writes until that checkpoint has ended.

**Test.** `TestEventsGiveWayToAnotherUserOfTheDisk`.
