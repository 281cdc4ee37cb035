# The snapshot of a shared mirror has half of a hold that expires

- **Found by** a model tester of histories, on real processes without a fault.
- **Symptom.** Transactions held two seats on two groups with one TTL. With another subscriber on the gateway, 9 of 123 first messages of `__mirror__:seat/` had only one seat of a hold.
  No `FEED.SNAPSHOT` of that run did, and no first message with all seats on one group. The next updates report the other expiry.
- **Cause.** A cut removes the records that expire up to the time of its present. Until it defers events, the mirror also reports later expiries, each once its own group has reached it
  (`reportExpiries` and `reportUnlockedExpiries`). `advanceCut` raises its stamp to the highest applied one, but not its time to the latest reported expiry.
- **Fix.** That of [snapshot-keeps-expired-hold](snapshot-keeps-expired-hold.md), with the reported expiries as well as the applied events. The script then had 0 of 126.
- **Tests.** `TestCutHasAllOrNoneOfTheKeysWithOneExpiry`, `TestCutHasNoRecordThatExpiredBeforeOneOfItsWrites`, `TestCutHasTheRenewalOfARecordThatWouldExpireInIt`.
