# A leader probe waited for a lock

A model that tested transactions found it. In about 40% of graceful restarts, all calls of a client to that group
stalled for 400 ms.

**Cause.** The probe read the oldest pending call's key. That call could be the Finish that unlocks the key, and it
waited for the probe.

**Fix.** The probe reads that key with a random suffix.

**Tests.** `TestProbeDoesNotReadThePendingKey`.

**Cost.** None.
