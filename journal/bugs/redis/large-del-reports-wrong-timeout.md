# A large DEL named the wrong cause of its timeout

- **Found by** a model that read the fix of a [participant's outage](../idempotency/participant-outage-ages-record.md).
- **Symptom.** While the group of its anchor was down, an `IDEMPOTENT` `DEL` of over 128 keys reported that it had "waited behind earlier ones of its connection",
  although it was the only command.
- **Cause.** The lookup of its record used the whole timeout, and its error was dropped.
- **Fix.** The command reports the lookup's error, which names the unreachable node.
- **What remains.** If the first key is [too long for an anchor](../idempotency/clients-large-del-repeat-after-outage.md), only the group of the shortest key has the result,
  so a repeat times out during its outage. That outage does not age the record, and the repeat gets the first reply afterwards.
- **Test.** `TestDeleteReportsTheLookupThatUsedItsTimeout`.
- **Cost.** None.
