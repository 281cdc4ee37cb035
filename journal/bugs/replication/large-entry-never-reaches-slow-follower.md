# A follower never receives an entry that needs over five seconds on its link

- **Found by** a model tester of replication, on real processes.
- **Trigger.** One entry needs over 5 s on a follower's link, as 4 MB do below 6 Mbit/s.
- **Symptom.** At 4 Mbit/s, the follower lacked an `MSET` of 4 MB after 60 s. `node safe-to-stop` approved the other's stop, and no write succeeded
  afterwards.
- **Cause.** `closeUnresponsiveConnections` closes the append connection after 50 ticks without a response, even while bytes leave. The entry is then
  sent from its start.
- **Status.** Open. A possible fix: restart that timeout whenever the connection has made progress.
- **Test.** `TestEntryThatTakesLongOnALinkIsSentOnce`, marked as expected to fail. The simulated network counts progress only at the receiver, which a
  fix may have to change.
