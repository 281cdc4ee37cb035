# A refused split left a false superseded handoff

- **Found by** a model that tested handoffs.
- **Symptom.** After three refusals, a valid cut of a moving route was blocked.
- **Cause.** `changeRoutes` superseded a handoff before it had checked the later changes of the command.
- **Fix.** From cluster version 3, it does so after all checks.
- **Test.** `TestRefusedSplitSupersedesNoHandoff`.
- **Cost.** Older entries keep their rule.
