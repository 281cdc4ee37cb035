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
- **Still open.** A scan counts by its limit, so a reader's empty scans with a limit of 10,000 count as 1,000 puts each. Admission charges
  the same cost before the result is known, so a refund needs another cost model; it was not tried. `TestEmptyScanCountsAsLittleLoad` shows it.
