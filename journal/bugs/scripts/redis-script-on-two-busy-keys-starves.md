# Bug: redis-script-on-two-busy-keys-starves

- **Found by:** a model that tested the gateway.
- **Symptom:** A script on two keys with plain writers timed out.
- **Cause:** Only the key of the last conflict was reserved.
- **Fix:** All contended keys are reserved in key order, and a prepare directly follows the release of its key.
- **Test:** `TestReservationCoversEveryContendedKey`.
- **Cost:** Writers wait a round for each reserved key.
