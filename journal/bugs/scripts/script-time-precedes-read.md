# A script's TIME preceded a write that it had read

- **Found by** a model that tested the clients, from the code.
- **Symptom.** One script stored `TIME` in a key. Another, on a second gateway, read that key without declaring it, and its own `TIME`
  was earlier in 45 of 388 calls.
- **Cause.** A round takes its time from its first load, and loads an undeclared key later.
- **Fix.** A round that has used both runs once more, with the records that it has and a new time. Its commit verifies those records.
  None of 210 such calls then had an earlier time.
- **That was incomplete.** The second run may need another key, above all one that is computed from the time. Further runs would then never end, and
  the store cannot read at a past time.
- **Second fix.** From the third run on, the time is in the future, by twice the duration of the last run's loads. If all loads end before it, the round waits
  for it and then commits. The commit verifies the records, so each was current at that time.
- **Tests.** `TestTimeFollowsTheWritesOfUndeclaredKeys`, `TestTimeFollowsTheWritesOfKeysComputedFromIt`.
- **Cost.** One more read and run for such a round: 6% fewer calls of a short script, and half as many of a slow one beside a writer. A script whose keys differ
  in every run takes a third run and the wait, and times out if that exceeds its time.
