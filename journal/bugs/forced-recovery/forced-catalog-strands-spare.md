# A spare stayed unusable after a forced recovery of the catalog

- **Found by** a model that read the code. It was shown in the simulation only.
- **Symptom.** A replacement had begun while its group had no leader, so only the spare knew of it. The catalog then lost that change. The spare
  kept an empty replica, its registration was refused, and it stayed unusable until its directory was emptied.
- **Cause.** A replica whose ID the catalog has lost was erased only once its group had removed it. This group had never added it.
- **Fix.** The catalog also discards such a replica if it reports that it has no entry and no state, and the leader of every group has just
  reported without it. The node checks again that it is empty before it erases anything.
- **Not used.** An applied index of 0 is no proof: a node also reports it while its replica restarts.
- **Not changed.** A replica with data that no group lists keeps that data, until an operator empties its directory.
- **Tests.** `TestSpareOfALostReplacementIsUsableAgain` fails without the fix. `TestReplicasOfALostGroupKeepTheirData` fails without the
  condition that the replica is empty. The node's second check has no test.
- **Cost.** One field in the registration.
