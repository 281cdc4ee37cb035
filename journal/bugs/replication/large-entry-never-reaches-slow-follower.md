# A follower never receives an entry that needs over five seconds on its link

- **Found by** a model tester of replication, on real processes.
- **Trigger.** One entry needs over 5 s on a follower's link, as 4 MB do below 6 Mbit/s.
- **Symptom.** At 4 Mbit/s, the follower lacked an `MSET` of 4 MB after 60 s. `node safe-to-stop` approved the other's stop, and no write succeeded
  afterwards.
- **Cause.** `closeUnresponsiveConnections` closes the append connection after 50 ticks without a response, even while bytes leave. The entry is then
  sent from its start.
- **Fix.** The progress of a frame, which its receiver already reports every 40 ms, restarts that timeout.
- **A second cause,** found by reading. After a broken connection or an election, Raft repeats its first append at each heartbeat response. Ten copies a second
  would fill the send queue of 128 MiB, which closes the connection too. The leader now omits a repeat while the original is in transit.
- **Wrong guess:** that a repeat has the same last entry. It grows with each proposal, so repeats are recognized by their first entry.
- **Not built:** repeats without their entries. A follower that refuses entries would accept those, and then be sent 16 MiB at each heartbeat.
- **Cost.** None. The simulated network now counts progress at both ends, as TCP connections do.
- **Tests.** `TestEntryThatTakesLongOnALinkIsSentOnce` and `TestProbingAppendIsNotRepeatedWhileItIsInTransit`.
