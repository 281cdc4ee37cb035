# A user that reached its rate from a connection pool committed no `MULTI` transaction

- **Found by** a model tester of access control.
- **Symptom.** With `--rate 2000` and 100 connections, 0 of 5,900 transactions of four `SET`s committed. The same keys in an `MSET` got the whole rate.
- **Cause.** Each queued command passed the rate by itself. The connections took turns, so each had two commands admitted and the third refused. The aborted commands had used the rate.
- **Fix.** A queued command takes nothing, and `EXEC` takes the sum or discards the transaction. After a `WATCH`, the connection's commands may exceed the rate by a second, so a transaction is refused at its start.
  `SUBSCRIBE` had the same mistake for its channels, and now also counts them together.
- **Cost.** The refusal is the reply to `EXEC`, and no longer `EXECABORT`.
- **Test.** `TestNamedUsers/MULTI_at_the_rate`.
