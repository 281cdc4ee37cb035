# One silent name server prevented every new connection

A model that tried faults reported for other systems found it. With the first of two name servers silent, a failover
never finished for clients.

**Cause.** Callers give up a dial after 2 s, which cancelled its lookup, and the resolver asks the second server after 5
s. Likewise, a host's silent first address took the whole timeout.

**Fix.** A lookup outlives its dial, and later dials share it. If it takes over 100 ms, a dial uses the host's previous
addresses. The addresses are dialed 100 ms apart, and the first connection is kept.

**Tests.** `TestSlowLookupServesLaterDials`, `TestSilentFirstAddressIsPassed`.

**Cost.** The first connection to a host still waits for one slow lookup. While lookups are slow, a changed address is
used one lookup later.
