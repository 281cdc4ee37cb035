# After a stall of its own, the catalog's leader took running nodes for down

Found by a model that searched for the cause of a failure of `TestStartSavesTheRolesAfterAReplacement`.

**Symptom.** Right after a stall of the host of 1.5 s or more, `node replace` could fail at once: `none of the 0 running spares can replace`. The leader could also
record nodes as down, until their next heartbeat.

**Cause.** A node counted as unresponsive 2.5 s after its last heartbeat, by the monotonic clock. That includes the time in which the leader could receive none.
A new leader already waited for the heartbeats, and told the commands to retry.

**Fix.** The silence is measured in the leader's run time, to which the interval between two rounds adds at most 250 ms. After a stall a node is neither up nor
unresponsive, as in a new term, so a command retries. The other option was to restart the 2.5 s at each stall, with which repeated stalls would hide a dead node.

**Cost.** A dead node is detected later by the length of the leader's stalls.

**Test.** `TestStallOfTheCatalogsLeaderMakesNoNodeUnresponsive`, which failed in all four seeds before.
