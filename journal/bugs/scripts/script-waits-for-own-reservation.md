# A script waited for its own reservation

- **Found by** a model that tested histories of the core.
- **Symptom.** With a script on two busy keys of two groups, every writer of one key stalled for 500 ms about once a
  second.
- **Cause.** The script's load did not know of the reservation. When its other key changed between the two rounds of the
  snapshot, it took shared locks, and yielded to the writers that waited for the reservation, until the leader ended
  that as abandoned.
- **Fix.** A reserved round reads through its reservation, and such prepares pass the queue. So do those of a
  reservation's later keys, whose queue may wait for an earlier one. The store still checks every lock, so no result
  depends on this.
- **Attempts.** Releasing the reservation instead would leave the commit unprotected, and could starve the script again.
- **Test.** `TestReadPassesTheWaitersOfItsReservationAndKeepsIt`, `TestReservedRoundLoadsThroughItsReservation`.
- **Cost.** None.
