# One damaged segment leaves a standby read-only for good

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** One bit is flipped in a segment that the standby has not applied. `restore --promote` names the file and fails. `restore --abandon` is refused, because the standby
  has "no state that ever existed", although it has written nothing of that window. Both also fail once the file is removed. Only a restore into a new cluster remains.
- **Cause.** `catchUp` records the goal stamp before it reads the segments up to it, and the goal never falls. A promotion or an abandon needs the applied stamp to equal it.
- **Fix.** The standby reads and verifies the segments of all shards before it records their goal.
- **Rejected.** Recording the goal before the first write: another shard's segment may be damaged then. Promoting past the damage without a question: a bucket can fail only for a while.
- **Cost.** A standby reads each segment twice. One that is damaged between the two reads still blocks the promotion until it is readable.
- **Test.** `TestStandbyCanEndBeforeADamagedSegment`.
