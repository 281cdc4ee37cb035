# paused-machines-expire-late

What remained of the third case of [restart-under-fast-clocks](restart-under-fast-clocks.md), a limit that the model that designed [the cluster time](../../design/clocks.md) had
recorded. A hypervisor pauses all machines. Afterwards their wall clocks step to the right time, and keys outlive their TTL by the pause.

**Cause.** The cluster time follows the boot clocks, which count a suspension, but not such a pause.

**No fix exists.** After a pause of a day, every boot clock continues and every wall clock steps by a day. A wrong time server gives exactly those readings, and then
no key may expire. `TestWrongClocksExpireNothingEarlyAndDoNotStopExpiry` ("all jump") and `TestKeysExpireAfterAPauseOfAllVirtualMachinesOnlyAtClockAccept` run the
same inputs, whose right answers are opposite. It is a limit in the guarantees. A late expiry can be corrected with `clock accept`, and an early one cannot, so the late one is chosen. A machine that was
not paused corrects the others only if it is their source of the time, because one wrong boot clock must expire nothing.

**Not tried.** Asking the hypervisor. No interface for that is common to all, and none was available for a test.

**Rejected.** Refusing to serve after such a jump, as after a reboot. One wrong time server would then stop a running cluster.
