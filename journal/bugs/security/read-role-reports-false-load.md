# The read role could report any load

- **Found by** the check of the promises.
- **Symptom.** One frame with a held-back record of four billion puts counted in full. It could cause splits, and made admission shed
  that route first.
- **Cause.** A leader cannot verify what a client holds back, and believed every role.
- **Fix.** A connection of the read role earns credit of 16 times the cost of the operations that it sends, which decays within about 100 ms.
  Its reports count only that far, and the rest counts when it arrives. The weights of held-back transactions count only on operations that need the write role.
- **Rejected.** Ignoring readers' reports, or believing them only while the group sheds: a leader with a saturated processor reads only part
  of what is offered, and a sale of reads would be relieved late.
- **Test.** `TestReadRoleReportsOnlyAMultipleOfItsOwnLoad`.
- **Cost.** A direct reader's overload shows as at most 17 times what it sends. Gateways have the write role and are believed.
- **Still open.** A leader ignores the reports of a [user with a rate](../../design/named-users.md). Any other reader can overstate its backlog up to that bound. `TestReaderOverstatesItsBacklog` is marked as expected to fail.

## Empty scans

- **Symptom.** A scan counted by its limit, so an empty one with a limit of 10,000 counted as 1,000 puts.
- **Fix.** At most 100 keys of the limit count on arrival, which is 11.5 puts. The surcharge for large results counts the rest once it has been read.
  Admission still reserves the whole limit, because a burst of long scans would otherwise queue a hundred times the usual work. The reported shed
  load now includes the surcharge, as the offered load does, so that their ratio stays.
- **Rejected.** A refund after the scan: samples would need negative weights, and the charge could start a surge first.
- **Tests.** `TestEmptyScanCountsAsLittleLoad`, `TestLongScansCountByTheirResultsAndAreAdmittedByTheirLimits`.
- **Cost.** The load of long scans that are shed is extrapolated from all served operations, so it is too low while many of those are gets.
