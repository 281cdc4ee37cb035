# A process died of SIGPIPE after its log collector exited

- **Found by** a model that tested faults reported for other systems.
- **Symptom.** The next log line ended a node, without a handover.
- **Cause.** Go ends a process whose write to descriptor 1 or 2 gets `EPIPE`, unless it handles SIGPIPE.
- **Fix.** Every command handles the signal. Servers drop the lines; other commands are cancelled, clean up and exit
  with 141.
- **Attempts.** Cancelling at the signal itself cannot work, because a write to any closed socket raises it too.
  `signal.Ignore` would pass to the processes of a local cluster.
- **Test.** `TestProcessOutlivesTheReaderOfItsLog/closed`.
- **Cost.** None.
