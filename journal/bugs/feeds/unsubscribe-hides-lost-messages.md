# The end of a subscription was confirmed after lost messages

- **Found by** a model tester of sales, on real processes. [The wait for a transaction](lost-messages-drop-watch.md) had caused it.
- **Trigger.** A RESP3 subscriber is within `WATCH` while its gateway falls 32 MiB behind, and then sends `UNSUBSCRIBE`, `RESET` or `QUIT`.
- **Symptom.** Each was confirmed after 0 of 10 acknowledged messages, and after `UNSUBSCRIBE` the connection stayed open (measured). So the client did not learn of the loss.
- **Cause.** A subscriber that had lost messages still wrote confirmations. Its request waited only for a new reader, which starts at the present.
- **Fix.** The broker fails each request of such a subscriber. `UNSUBSCRIBE` gets `ERR not applied`, and the other two close the connection without a reply. Confirmations no longer pass the marker of the loss.
- **Cost.** Such a subscriber gets an error or a closed connection instead of its confirmation.
- **Test.** `TestEndOfASubscriptionIsNotConfirmedAfterLostMessages`.
