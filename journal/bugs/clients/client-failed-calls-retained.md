# Failed calls stayed in memory during an outage

A model that tested the Go client found it. A client and a gateway grew at the offered 50 MB/s while their group was
down.

**Cause.** The engine kept its last answered call. Calls of over 2 KiB kept their list links, so that one reached every
later call.

**Fix.** A call loses its links when it leaves a list, the deadline wheel or the table of forwarded calls. Each task
forgets its last answered call.

**Tests.** `TestFailedCallsAreCollectedDuringAnOutage`.

**Cost.** A few stores for each call; not measured.
