# Prepares queued on a stock that was not locked

- **Found by** a model tester of the system's limits.
- **Symptom.** Far below the capacity, 15 to 41% of the checkouts of 500 new clients failed, with 30 ms between replicas.
- **Cause.** Each new prepare joins a key's queue, and one resumed in each log round, because it was assumed to take the lock. It got the advice of an anchor instead, or found the stock sold out.
  So 20 to 35 clients a second learnt the anchor, and the others timed out with their other keys locked.
- **Fix.** Once two resumed prepares in a row have taken no lock, all waiters resume. After only one, a single failed condition would send the whole queue of a contended key through the log.
- **Test.** `TestWaitingPreparesThatTakeNoLockResumeTogether`.
- **Cost.** If one of them then takes the lock, the others have used a log entry in vain.
