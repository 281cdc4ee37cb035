# A large read paused the writes of other users' keys between its own

- **Found by** the model that wrote [large reads without locks](../../design/large-reads.md).
- **Symptom.** Writes between a read's lowest and highest key waited for up to 30 ms in each 100 ms, also outside the reader's prefixes.
- **Cause.** A leader knew only those two bounds.
- **Fix.** A pause has a Bloom filter of the read's keys, and a leader merges those of its readers. That keeps the check of a write independent of their number.
  The user's prefixes would have been exact for other users, but not for another application with the same user.
- **Tests.** `TestLargeReadPausesOnlyItsOwnKeys`, `TestPauseHoldsNoKeyBetweenThoseOfItsReaders`.

## Second fix

- **Symptom.** By calculation, the filter of 8 KiB held 1% of the other keys between the bounds at 3,500 keys, 21% at 20,000, and 91% at 100,000. A leader also held all scripts, whose keys it knows only once they have run.
- **Fix.** Each group gets a filter of its own keys, with 32 to 64 bits for each, so at most 0.4% of the others pass, by calculation. Sizes are powers of two, and a merge repeats the smaller filter.
  A script waits if its first key is paused, or if its evaluation shows another paused key. The leader then discards the result, and runs the script again after the pause.
- **Rejected.** Holding the commit: those of all waiting scripts of one key would have read the same revision, so only one would apply.
- **Tests.** `TestPauseHoldsNoScriptOnOtherKeys`.
- **Cost.** 8 to 512 KiB for each reader, group and pause, and a second evaluation of such a script. Concurrent readers of different keys add their shares, and a group's share grows beyond 131,072 keys of one read.

## Third fix

- **Symptom.** The keys that passed the filter still waited, also outside the reader's prefixes.
- **Fix.** The filter is gone. A pause has the sorted 64-bit SHA-256 digests of its keys, so a key outside a pause of a million has a chance of 5 in 10<sup>14</sup>.
  A leader merges sets of similar length, so a lookup searches a logarithmic number of them, whatever the number of readers.
- **Rejected.** The keys themselves: they can be many times longer, and are sent for each pause. xxHash: a user could compute a key of its own with the hash of another's.
- **Tests.** `TestPauseHoldsNoWriteOfAnotherKey`, `TestPauseBoundsItsKeySets`.
- **Cost.** 8 bytes for each key and pause instead of 4 to 8, without the minimum of 8 KiB. A gateway hashes and sorts a read's keys before its first pause.
  A leader merges under its mutex, and keeps at most 8 MiB: a reader beyond about a million different keys of one group needs a later pause.
