# Bug: history-equal-ttl-partial-read

- **Found by:** a model that checked clients' histories.
- **Symptom:** A read across groups found one of two keys with one expiry.
- **Cause:** Each group decided at its own log time.
- **Fix:** The commit carries the latest time and the earliest expiry of the prepares, and conflicts if no instant is left. Reads
  without locks make the same check. An exhaustive model of three keys with unrelated clocks had no violation, and had some
  without each of the three checks.
- **Test:** `TestCommitNeedsAnInstantAtWhichNoKeyThatItSawHasExpired`.
- **Cost:** Retries while clocks disagree about a key. Applies from cluster version 3.
