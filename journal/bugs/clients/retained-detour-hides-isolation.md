# A retained detour hid that a gateway was cut off

- **Found by** a model that reviewed the [retention of detours](detour-end-drops-results.md). It is simulated, and was not tried on real processes.
- **Symptom.** An engine is cut off from all nodes within 10 s after the end of a detour. It reports no isolation for the 40 s of the test, so a gateway would not tell its Go clients to leave.
  Without the retention it reports that within 1 s. Calls to any other group still reveal the isolation.
- **Cause.** `checkIsolation` needs every connection of a group to be unresponsive, and a retained detour awaits no response. Its timer closes it only while the group has a leader.
- **Fix.** `checkIsolation` ignores a detour that is not the leader.
- **Test.** `TestRetainedDetourHidesNoIsolation`.
