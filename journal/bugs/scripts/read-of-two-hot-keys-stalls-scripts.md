# A read of two hot keys stalled the scripts that write both

- **Found by** a model tester of the [turns at a second hot key](two-hot-keys-fail-scripts.md), before their release.
- **Symptom.** Four gateways ran a script that increments a key on each of two groups, and one command in nine was an `MGET` of both.
  The rate fell to about a third of that without turns, and up to 10% of the commands failed on a healthy cluster (measured on four busy cores).
- **Cause.** A guarded run waited up to 100 ms for any lock of its anchor, although it held the lock of the second key, for which an older holder was waiting.
  That holder was the read, or the round of a gateway with the other key as its anchor. Each such failure renewed the guard, and with turns, all gateways waited behind each cycle.
- **Fix.** A run with an ID follows the rule of all transactions, and waits only for a younger holder.
- **Result.** At a round trip of 1 ms and 500 scripts a second, 11 to 44% failed in seeds 1 to 4, and now none in seeds 1 to 8 (simulated). The real processes fail none, at about the rate without turns.
- **Also tried.** After a conflict on a locked key, all gateways took the lower key as the anchor. Alone, that still failed up to 54% in three of eight seeds. With the fix it about halved the 90th percentile of most seeds.
  It was left out, because it may lock a stock that transactions use.
- **Test.** `TestReadOfTwoHotKeysDoesNotStallTheirScripts`.
