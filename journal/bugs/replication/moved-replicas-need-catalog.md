# Two replicas that had moved did not find each other without the catalog

- **Found by** a model that [audited the stated limits](../../design/limits-and-bugs-of-availability.md). It was a cost of [an earlier fix](restarted-replica-misses-moved-peer.md).
- **Trigger.** The catalog is down, and two replicas each restart at a new address while the other is down.
- **Symptom.** The later one never got its vote back. The next restart of the other left the group without a leader, although all three ran.
- **Cause.** Only the catalog puts an address into the log. The third replica had both addresses, and passed on neither.
- **Built, and removed.** Each reply listed the members that its sender had admitted at another address. On real processes the group then recovered in three of three runs, against none of three.
- **Why it is not needed.** One of two voters that restarts beside an absent third now [waits for the catalog](declared-voter-elects-old-copy.md), because it may be an old copy. So the trigger waits
  with unchanged addresses too, and the catalog supplies the new ones when it returns. No case was found in which the list still helped.
