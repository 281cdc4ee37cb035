# `status` advised a forced recovery where a declaration loses nothing

- **Found by** a model that tested replacements. The second case came from reading the code.
- **Symptom.** `status` named `force-recover` if both nodes of a swap were down, or if the group's first replica was cut off from the other two.
- **Cause.** The advice needed a majority of all members, and a swap has four. The catalog showed the reason of its first running replica.
- **Fix.** A quorum of intact members suffices too. The catalog prefers a reason that names `declare-lost`.
- **Tests.** `TestDeclarationIsAdvisedIfBothNodesOfASwapAreLost`, `TestStatusPrefersADeclarationToAForcedRecovery`.
- **Cost.** None. The log of a replica that is cut off still names `force-recover`.
