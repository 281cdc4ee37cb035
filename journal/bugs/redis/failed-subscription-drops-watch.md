# A `SUBSCRIBE` that timed out dropped its connection's `WATCH`

- **Found by** a model tester of the gateway's closes.
- **Symptom.** ioredis 6 sent `WATCH`, and subscribed to a channel whose group was paused. Its later `EXEC` overwrote another client's write in 3 of 3 runs. 0.3.0 returned null.
- **Cause.** A `SUBSCRIBE` or `UNSUBSCRIBE` that times out closes its connection, so that the library subscribes again. ioredis then sends the transaction on a new connection, without the `WATCH`.
- **Fix.** Within `WATCH`, these get `ERR not applied`. A library's own resubscription begins a connection, so it still gets the close.
- **Options.** A subscriber that has missed messages is still closed within `WATCH`, as a slow one is in Valkey. The protocol has no other way to report that.
- **Test.** `TestSubscriptionThatTimesOutKeepsAWatch`.
