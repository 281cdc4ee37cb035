# A target reported an aborted move as imported, and then served the range empty

- **Found by** a model that tested handoffs on real processes. Release 0.1.0 has it too.
- **Symptom.** A source cancelled a move, and was cut off from the catalog before it reported that. The target aborted, and over 1,024 other routes then left it.
  A split gave the range to the target without its data, while the source still served it.
- **Cause.** The target forgot the aborted span with its oldest forwarding routes, and reported a forgotten span as imported. The catalog then let the split supersede the handoff.
- **Fix.** A target that has forgotten all keys of a handoff reports no phase for it. It reports it as aborted, so that a forcibly recovered source does not wait forever.
  The only other way to forget those keys is after later routes have superseded the handoff, and the catalog counts that as acquired whatever the report says. No log entry changes.
- **Rejected.** Keeping aborted spans changes the result of a log entry, and needs another bound.
- **Cost.** A superseded handoff whose keys the target has all forgotten ends up to 500 ms later. If its source also loses the Delete in a forced recovery, it may stay listed until the target's
  leader changes. A target of release 0.1.0 has the bug until it is upgraded.
- **Test.** `TestForgottenAbortIsNotReportedAsAnImport`.
- **Since** the [recovery from the groups' logs](../../design/forced-recovery.md), no abort is reported, and a plan replaces every listed handoff. Its models require that each one ends.
