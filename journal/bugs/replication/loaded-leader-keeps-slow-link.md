# A leader keeps leading once writes fill its slow link

- **Found by** a model tester of replication, on real processes.
- **Trigger.** The leader's link loses speed, and the writes then fill it.
- **Symptom.** With the leader limited to 10 Mbit/s, it still led after 30 s, and 81 to 100% of the writes failed.
- **Cause.** `reachMonitor` ignores a slow link while `hasStandingQueue` holds. A leader that does find itself impaired accepts proposals again before
  its successor has caught up over that link.
- **Status.** Open. A possible fix: hand over once if a standing queue lasts, and hold proposals or step down if the transfer times out.
- **Test.** `TestLeaderWhoseSlowLinkIsSaturatedHandsOver`, marked as expected to fail. Its leader finds itself impaired, so it shows the second cause
  only.
