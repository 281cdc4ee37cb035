# A repeat that was always refused as overloaded lost its record

- **Found by** a model that audited the stated limits.
- **Symptom.** A Redis client repeated an `IDEMPOTENT` command without a time throughout an overload that outlasted the retention. The first repeat that ran then applied again.
- **Cause.** Only a timeout [renewed the record](../../design/first-attempt-time.md#a-write-without-a-time), because a renewal for each refusal would add to the overload.
- **Fix.** A refusal for overload renews it too. A gateway sends at most 1,000 such renewals a second, and about one in 15 s for each record. Without the second rule, a client that
  repeats a long pipeline would always renew only its start. A large `DEL` renews beside its own lookups.
- **Tests.** `TestOverloadedRepeatsKeepTheirRecords` injects the refusal, and `TestRenewalsAreBoundedAndReachEveryRepeatedCommand` covers the limit.
- **Cost.** Up to 1,000 lookups a second from each gateway during an overload.
- **What stays.** A gateway cannot tell a repeat from a new command, so among far more refusals a record may get no renewal. Commands beyond a user's rate renew nothing, because they must reach no log.
