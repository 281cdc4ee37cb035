# A growing catalog of five gives a dead member its vote back (open)

- **Found by** a model that read the code, and shown in the simulation.
- **Symptom.** After a forced recovery, three of five members vote. One stops and is demoted, and then a fourth joins. The next restart of a voter stops the
  catalog until the dead member returns or is declared lost. No write is lost.
- **Cause.** Every change of the voters includes the demoted member, and only a group of three demotes.
- **Not fixed.** Three voters beside a demoted member would be a new kind of configuration, which the rules of declarations do not cover. Making the dead member a learner
  contradicts the catalog's record, so replacements would not end. Not growing would make one replacement wait for another again.
- **Test.** `TestVoterRestartsAfterAGroupHasGrownBesideADeadMember`, an expected failure.
