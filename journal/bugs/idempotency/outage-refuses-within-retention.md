# An outage after a raised retention refuses some first attempts

- **Found by** a model that tested clocks and outages. It is a cost of [reboot-under-fast-clocks](../time/reboot-under-fast-clocks.md), and is open.
- **Symptom.** The retention went from 5 s to 24 h, and 70 s later the cluster was down for 90 s. A write whose first attempt began with the outage got
  `ErrRetentionExceeded`. Nothing applies twice.
- **Cause.** A step of log time moves the time up to which records are forgotten, because the caller's age omits the step if the clocks were ahead.
  After a raised retention, that time is the time of the change, whether or not a record had expired.
- **Tried, and undone.** A raised retention [kept the live records](raised-retention-refuses-early.md), so that only a record that had expired set that time.
- **No complete fix exists.** A write is refused if its age plus 30 s exceeds the uptime since the last write whose record has expired.
  That request equals the repeat of that write after a reboot under fast clocks, and the group's states are equal too, so accepting it would apply the repeat twice.
  `TestOutageAfterARaisedRetentionRefusesNoLaterFirstAttempt` runs both histories, and is expected to fail.
- **Not built.** A group could keep the time of its last idempotent write that stated no first attempt, and apply the check of the age only up to then. That spares groups whose writes all state one,
  but not the request of that test, nor a group with `IDEMPOTENT` commands. It needs that time in checkpoints, moves and restores, where an error is a duplicate.
