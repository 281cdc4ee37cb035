# Sessions with future births displaced all current ones

- **Found by** a model that read the code.
- **Symptom.** After 100,000 sessions whose births were 55 s ahead, a group refused every session with the right time.
  This was shown on a store, not on processes.
- **Cause.** A full table forgets sessions in the order of their births, and a birth may be a minute ahead.
- **Fix.** From cluster version 3, a session that is over a second ahead is refused once the table is half full.
- **Test.** `TestSessionsWithFutureBirthsDoNotRaiseTheFloorAboveCurrentOnes`.
- **Cost.** At a group with over 50,000 sessions, a client whose clock is ahead has one refused attempt, from which it
  learns the time.
