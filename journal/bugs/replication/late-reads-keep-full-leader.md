# A leader with a full disk stays after an overload of cold reads

- **Found by** a model tester of the handovers for late reads, on real processes.
- **Symptom.** Each of three disks served 500 reads a second. One burst of 3,000 cold gets a second, for 5 s, moved the leadership twice. The disk of the third leader then filled.
  It kept leading, and refused 1,991 of 2,004 puts in 20 s. Before late reads caused handovers, it handed over at once (measured).
- **Cause.** Late reads gave `ImpairmentDisk`, like a full disk, for 1 to 16 minutes. A leader hands over only to a voter with a lower impairment. A wrong wall clock was kept likewise.
- **Fix.** `ImpairmentReads` ranks below both. In the same case no put failed (measured).
- **Cost.** One more code in a frame's sender state. An earlier release decodes it as a full disk. A leader whose reads fail does not hand over to a voter with a wrong clock.
- **Not changed.** A starved leader, or one with slow links that still commits, does not hand over to a voter whose reads were late.
- **Tests.** `TestImpairedLeaderHandsOverToAVoterWhoseReadsWereLate` and `TestImpairmentsKeepTheirWireCodes`.
