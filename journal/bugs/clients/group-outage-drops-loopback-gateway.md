# One group's outage made clients abandon a healthy gateway on loopback

- **Found by** a model that tested the clients.
- **Symptom.** Clients stayed direct for five minutes, and their writes to that group ended as unknown instead of not
  applied.
- **Cause.** The fix of [client-gateway-cut-off](client-gateway-cut-off.md) took a gateway's absence from the
  catalog's list as proof that it was cut off. A loopback address or a DNS name is never in that list.
- **Fix.** A gateway that was never listed, and that delivers results of other groups during the stall, is treated like
  a listed one.
- **Test.** `TestGroupOutageDropsNoGatewayThatWasNeverListed`.
- **Cost.** A client that uses only the group that is down cannot tell the cases apart, and still leaves.
