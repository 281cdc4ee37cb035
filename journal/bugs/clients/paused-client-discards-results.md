# A client that had been paused discarded the results of its writes

- **Found by** a model tester of [the flow control of write results](write-results-have-no-flow-control.md), on real processes.
- **Symptom.** A direct Go client with 20 to 40 deletes of 1 MB with `ReturnPrevious` in progress was stopped for 4 s. In 23 of 35 such stops, it then got `ErrResultExpired` for 3 to 25 deleted values (measured).
  Stops of 1 s lost none.
- **Wrong guess.** That the leader had closed the connection for its memory. A trace showed no such close.
- **Cause.** The leader had kept the results, as it does for 6 s. But the engine's overdue timer ran before the socket's reader, counted the pause as 2 s without a response, and closed the connection.
- **Fix.** If its timer is 500 ms late, an engine keeps its connections to leaders for another 500 ms. Its probes of other replicas do not wait.
- **Result.** Measured: none of 14 stops of 3 or 4 s lost a value.
- **Cost.** After such a pause, a dead connection to a leader that keeps its role is replaced up to 500 ms later.
- **Test.** `TestClientKeepsItsConnectionAfterItsOwnPause`.
