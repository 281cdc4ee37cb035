# A subscriber that was closed for lost messages dropped its `WATCH`

- **Found by** a model that read the broker.
- **Symptom.** A library may send its `EXEC` on the next connection, without the conditions.
- **Cause.** The broker closed the socket at once.
- **Fix.** It queues a marker. From there on the connection writes no message, and it closes once it is outside a transaction, or after 5 s if it still has a subscription.
- **Test.** `TestSubscriberThatLosesMessagesFinishesItsTransaction`.
