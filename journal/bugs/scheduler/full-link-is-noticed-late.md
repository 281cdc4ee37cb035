# A limit that the estimate does not know is found only by an overload (open)

- **Found by** a model that [audited the stated limits](../../design/limits-and-bugs-of-availability.md).
- **Symptom.** A ramp of large values fills a leader's link at 1% of its estimate. The split comes about 2 s later, and [about 1% fail](../../design/capacity.md#a-link-that-is-full) (measured).
- **Cause.** The estimate knows the core and the disk, but not the link. Socket buffers hide the first second, and the scheduler then needs evidence that this is no stall. The sockets' queues and delivery rates are not read.
- **Test.** `TestRampBeyondAnUnknownLimitIsRelievedWithin200Ms`, which is expected to fail. The simulator has no buffers, so its ramp is only slow, for 600 ms.
