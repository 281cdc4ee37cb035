# Two kinds of `IDEMPOTENT` command did not reach their records

- **Found by** a model reviewer, from reading. Tests confirmed both.
- **`GETEX` without options** was a read, which has no record. A repeat returned the present value instead of the first reply, and the ID was accepted with other arguments.
  Nothing applied twice. With the prefix it is now an expiry whose condition never holds, so it has a record and changes nothing, also for `WATCH`.
- **An `EXEC` that was refused for memory** renewed its record only if its command with `IDEMPOTENT` had run. A refused queued command, or a large reply before
  that one, prevented it. Repeats without a time that were all refused for the whole retention then lost the record, and the next one applied again.
  The connection now notes the first key and the ID while it queues the commands, and renews that record.
- **Wrong guess.** The suspicion was the missing lookup. A refusal for overload promises only the renewal, and a lookup would need memory for the first reply.
- **What remains.** A single command that is discarded unread for lack of memory names no record.
- **Tests.** `TestIdempotentGetExWithoutOptionsHasARecord`, `TestExecThatIsRefusedForMemoryRenewsItsRecord`.
