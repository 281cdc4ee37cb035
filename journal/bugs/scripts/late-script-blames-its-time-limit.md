# A script that had waited for the cluster was blamed for its run time

- **Found by** a model that checked recorded histories, as a lead.
- **Symptom.** During a fault, a trivial script got "the script exceeded its time limit".
- **Cause.** A run ends at its own limit or shortly before its command's deadline, whichever is first. Both had that message.
- **Fix.** The second is reported as a timeout.
- **Test.** `TestScriptThatItsDeadlineStopsReportsATimeout`.
- **Cost.** An endless script that starts late is reported as a timeout too.
