# The scripts of one EXEC drew the same random numbers

- **Found by** a model that tested the Redis protocol.
- **Symptom.** Three scripts that named a ticket by `math.random` wrote the same key.
- **Cause.** An `EXEC` is one job, and each of its scripts started from the job's seed.
- **Fix.** The seed also depends on the script's index in the job. A rerun of the job still repeats its numbers.
- **Test.** `TestExecOutcomes/random_seeds`.
- **Cost.** None.
