# A frame that took over 2 s never arrived

A model that tested the Go client found it. A transaction of 4 MB at 10 Mbit/s and a get of 1 MB at 3 Mbit/s timed out
after 30 s.

**Cause.** Only a whole frame counted as a sign of life, in the engine, the relay client and between gateways.

**Fix.** A connection counts the progress of a frame that takes over 40 ms, and its receiver acknowledges that progress
to the sender, whose socket cannot see it behind a proxy's buffers. All three detectors use the count, and the engine
resends nothing meanwhile.

**Tests.** `TestSlowTransferIsNeitherClosedNorRepeated`, `TestSlowFrameIsAcknowledgedOnlyToPeersThatUnderstandIt`.

**Cost.** Protocol version 3. A slow upload needs it at both ends.
