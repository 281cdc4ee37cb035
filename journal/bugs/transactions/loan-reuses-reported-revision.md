# A lent key received the revision that a failed transaction had reported

**Found by** a model tester of transactions, on real processes.

**Symptom.** A transaction wrote a key and then failed on it, which reported revision 11178. A checkout then gave that key the same revision,
and a put with `IfRevision` overwrote it. No fault was needed.

**Cause.** The earlier fix reserved such a revision by advancing the counter of the key's group. During a loan, the anchor's group assigns the
revisions from its own counter.

**Fix.** From cluster version 5, a step that fails on an uncommitted record reports its revision with the bits 61 and 62 set. No stored record
reaches those, whichever group assigns its revisions.

| Option | Why not |
| --- | --- |
| Report revision 0, which was the first fix | It means an absent key, also to `IfRevision`. An independent checker of histories reported 433 such results as not serializable |
| Report the stored record's revision | It would name a value that the caller has not seen |
| Send the group's counter with the loan | Clients of release 0.3.0 validate the loans that they pass on |
| Begin no loan after such a failure | It needs replicated state for each key, or a stream of failures would prevent all loans of a group |

**Cost.** None.

**Test.** `TestLoansMatchModel`. Without the fix all 20 seeds fail.
