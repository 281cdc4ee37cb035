# After a leader change, a drain moved a hot route to a full group

- **Found by** a model that tested the control plane after the fix of [the drain](../handoffs/handoff-drain-never-ends.md).
- **Symptom.** A drain that waited for room moved a route at 70% onto a group at 70%, just after a transfer of the catalog's leadership.
- **Cause.** A route without evidence counted as having no load. That is so before a term's first window, and for a route that has just
  changed. A group's new leader also looks idle until the clients have found it.
- **Fix.** The source and the targets of a drain must have reported for 1.2 s without a gap, and a new route must have been in a whole window.
- **Test.** `TestDrainTakesNoUnknownLoadForNone` has the four cases.
- **Cost.** Each leader change pauses a drain for 1.2 s.
