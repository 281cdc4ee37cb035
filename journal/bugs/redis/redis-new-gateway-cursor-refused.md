# The cursor of a new gateway was invalid on the others

- **Found by** a model that tested the Redis protocol.
- **Symptom.** For up to 0.5 s after a gateway became ready, the others answered its `SCAN` cursors with `invalid cursor`.
- **Cause.** They searched only the list of gateways from their last heartbeat.
- **Fix.** A gateway that does not know the issuer asks the catalog first.
- **Test.** `TestWhileRangesMove/cursors`.
- **Cost.** Each cursor of an unknown issuer costs a heartbeat to the catalog nodes.
