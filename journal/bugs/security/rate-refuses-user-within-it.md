# A user within its rate was refused when a gateway ended

- **Found by** a model tester of access control.
- **Symptom.** A user with `--rate 1000` sent 950 writes a second through two gateways. After a kill of one, 262 to 475 writes were refused as beyond the rate.
- **Cause.** The dead gateway's report kept half of the rate for 2.5 s, and the survivor's credit lasted for 1.3 s.
- **Fix.** A gateway's demand ends after 1.125 s without a heartbeat, and a server saves up twice its share, but at most a second of the whole rate.
- **Options.** Dropping a report when its connection closes would miss a dead host. The whole rate for each server that begins to throttle would multiply the rate of a flood for seconds.
- **Cost.** The burst of a user on several servers may be two seconds of its rate. A gateway that misses two heartbeats keeps its share while the others get it too.
- **Limit.** If over half of the load moves to one server at once, that can still throttle for about a second.
- **Test.** `TestUserWithinItsRateIsNotThrottledWhenAGatewayFails`.
