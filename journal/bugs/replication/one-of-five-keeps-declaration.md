# A member of five voted under a declaration that the others did not have

- **Found by** a model that read the code, and shown in the simulation.
- **Symptom.** A write was on R, B and X. R was rolled back, cut off, and told that B was lost. B was a voter under X. Then X lost its disk, or was
  declared lost, and R elected one of the two replicas that lacked the write.
- **Cause.** R revokes a declaration only when it hears B or a leader, and its vote ignored B's log meanwhile.
- **Fix.** With over three voters, a candidate that needs a suspect's vote sends a digest of its declaration. Only replicas with the same declaration
  vote for it, and a suspect with a declaration votes for no other. The quorum that follows B's leader has none, so no such election succeeds.
- **Rejected.** A flag instead of the digest misses a later declaration of X. A declaration that expires depends on timing. A rule for all candidates would stop
  intact majorities that disagree about a declaration which they do not need.
- **Tests.** `TestDeclarationThatOneOfFiveHasKeptLosesNoWrite`: 43 of 48 seeds lost writes without the fix, and none of 600 with it (simulated).
  It runs the replicas that the catalog uses, without its controller. `TestDeclarationOfTwoOfFiveEndsTheWaitInEitherOrder`.
- **Cost.** `declare-lost` must reach three of five. A replica of release 0.1.0 neither sends nor checks the digest, so it [takes no part](../upgrades/previous-release-keeps-declaration.md).
