# Pipelined messages of one channel take a commit for every eight

- **Found by** a model tester who tried the bug reports of similar systems, on real processes.
- **Trigger.** One connection pipelines many `PUBLISH`es on one channel.
- **Symptom.** It sends eight for each commit, 10 to 27 times slower than `SET`s.
- **Cause.** The operation lacks `FlagOmitValues`, so each message counts as a returned value, and `MaxChainValueCount` ends the batch.
- **Fix.** `runPublish` sets that flag. Measured on one channel: 157,000 `PUBLISH`es/s beside 165,000 `SET`s/s.
- **Test.** `TestPipelinedMessagesOfOneChannelTakeFewRoundTrips`.
