# Small scripts were refused while large commands held their memory

- **Found by** a model that tested the Redis protocol.
- **Symptom.** With 7/8 of the budget in open `MULTI`s, 85% of 120-byte scripts on one key got `overloaded`.
- **Cause.** The keys of all queued jobs were read together. From 16 keys on that counted as a large command, and the first job
  got the refusal.
- **Fix.** A round of up to 128 KiB counts as small. If a shared read fails, the first job reads its own keys alone.
- **Test.** `TestSmallJobsRunWhileLargeCommandsHoldTheMemory`.
- **Cost.** None.
