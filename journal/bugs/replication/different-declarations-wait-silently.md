# Survivors of five with different declarations waited without advice

- **Found by** a model that read the code, and shown in the simulation.
- **Symptom.** Two of five were lost, and `declare-lost` had told the survivors of different ones. They elected no leader, and reported only "waiting for a leader", without a command.
- **Cause.** A suspect's vote needs [equal declarations](one-of-five-keeps-declaration.md). The reason of the wait left out the declared members, and those that had answered since the start.
- **Fix.** A replica of such a group that has a declaration and no leader advises `declare-lost` with all unreachable voters. The rules of voting are unchanged.
- **Rejected.** Accepting a subset or a superset. That changes the rule that protects writes, for a wait that one command ends.
- **Cost.** The advice also shows during the election that follows a complete declaration.
- **Test.** `TestSurvivorsWithDifferentDeclarationsLoseNoWriteAndNameTheRemedy`. Without the fix 300 of 1,000 seeds stayed without a leader or advice, and with it none.
  No seed lost a write in either run (simulated).
