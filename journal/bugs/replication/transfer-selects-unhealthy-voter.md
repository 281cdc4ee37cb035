# `group transfer-leader` failed although a healthy voter could take over

- **Found by** a model that reviewed the operator's commands.
- **Symptom.** If the voter after the leader lagged or was stalled, the command failed after 10 s with "no healthy voter to take over".
- **Cause.** So that a resent request changes the leader once, the command names its target. It took the first voter in `status`, and kept it
  although the catalog refused it.
- **Fix.** It tries the next voter after a refusal, until the catalog has accepted one. Voters with a low disk come last.
- **Test.** `TestTransferSkipsAnUnhealthyVoter`.
- **Cost.** None.
