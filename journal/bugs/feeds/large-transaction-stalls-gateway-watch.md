# A watch through a gateway stops at a transaction whose events exceed 5 MiB

- **Found by** a model tester of gateways, on real processes.
- **Trigger.** A Go client with `Gateway` and no `Endpoints` watches a transaction with over 5 MiB of events.
- **Symptom.** After one transaction renewed 60 values of 100 KB, a direct watch got 121 events, and one through a gateway 60.
- **Cause.** `deliverFrames` accepts over 5 MiB only from a node, and the gateway passes a replica's answer on unchanged. The client takes the closed
  connection as temporary, and asks again.
- **Fix.** A connection that was dialed to a gateway accepts `MaxFrameSize`, like one to a node. Both watches then got 121 events (measured).
- **Test.** `TestGatewayPassesOnTheEventsOfALargeTransaction`.
