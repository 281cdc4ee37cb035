# A resumed run started a new restore after an abandon

- **Found by** a model that tested the operator's tools, as a lead from the code.
- **Symptom.** `restore --abandon` ran while `restore --resume` was verifying its files. If the cluster had no keys yet, the latter then restored all of them.
- **Cause.** A run took its epoch from the status after its verification, which showed an empty cluster without a restore.
- **Fix.** It begins only if the epoch is still the one from before the verification.
- **Test.** `TestResumeStartsNoRestoreAfterAnAbandonDuringItsVerification`.
- **Cost.** Of two runs that verify at once, the slower fails instead of taking over.
