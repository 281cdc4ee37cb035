# An accepted drain never ended if a route's load fitted on no single group

- **Found by** a model that tested handoffs.
- **Symptom.** A group with one route at 62% stayed `draining` beside three groups at 47%, and logged `no_target`.
- **Cause.** `CheckDrain` compared sums of load, but `PlaceDrained` needed room for a whole route on one group. Nothing cut it.
- **Fix.** `PlaceDrained` divides such a route at sampled keys, and moves the pieces in the same change. `CheckDrain` runs the same
  placement, so it refuses a hot key or a sequence that no group has room for. Both take the heaviest routes first. The cut cites its
  windows, and is proposed only after a quorum round has confirmed the term.
- **Rejected.** Cutting in place and moving later: the new routes have no evidence at first, so they would count as idle and could
  all go to one group.
- **Tests.** `TestDrainCutsARouteThatFitsOnNoSingleGroup`, `TestDrainIsRefusedIfIndivisibleLoadFitsOnNoGroup`.
- **Cost.** One quorum round for each batch of a drain. A drain whose load rises after it was accepted still waits for room.
