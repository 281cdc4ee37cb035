# A user that reconnects while the catalog is down gets its whole rate on each server

**Open:** `catalog-outage-resets-rate-share`.

- **Found by** a model tester of [the fix for moving loads](rate-refuses-user-after-gateway-failures.md), and confirmed by a second one. Release 0.3.0 has it too.
- **Symptom.** A user with `--rate 300` flooded six gateways, the catalog was killed, and the user disconnected for 6 s. It then wrote 1,803 and 1,833 keys a second, and 1,895 on 0.3.0 (real processes).
  If it paused but stayed connected, it wrote 300. The manual says that servers go on enforcing their last part of each rate.
- **Cause.** `Directory.closeWindow` gives a user without a connection or an operation in one window the whole rate, and relies on the catalog's next directive to lower it. None arrives in an outage.
- **Fix.** None was tried. A server could reset the share only when the catalog answers without one. A server that the user first reaches during the outage would still have no part to keep.
- **Test.** `TestGatewaysKeepTheirSharesAfterAReconnectionWithoutTheCatalog` is an expected failure.
