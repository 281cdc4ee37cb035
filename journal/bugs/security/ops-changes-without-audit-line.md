# `declare-lost` and `clock accept` logged no operator call

- **Found by** a model that tested the operator's tools.
- **Symptom.** The two changes that can lose writes and expire keys named no caller.
- **Cause.** Their methods were declared without `IsAudited`, as was a restore's `RaiseRevision`.
- **Fix.** All three use `newOperatorMethod`. A restore's pages of records stay unlogged, like its puts: the calls that
  begin and end it are logged.
- **Test.** `TestSecureClusterRefusesUnauthorizedRequests`.
- **Cost.** None.
