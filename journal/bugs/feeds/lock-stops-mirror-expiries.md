# One lock kept a mirror from reporting the expiries of all keys of its group

A model tester of feeds found it. While the anchor's group of one transaction was down for 12 s, 20 holds on a healthy group were reported 11 s late.

**Cause.** A piece has one time, the lowest prepare time of its write intents, and the mirror compared each key with that.

**Fix.** A mirror with a due expiry asks for the log time and the locked keys, once for each group and update, and holds back only those. Beyond 128 KiB, one span covers the remaining locked keys.
Dividing the piece at each locked key would have needed no new field, but makes requests grow with the locks.

**Cost.** Up to ten small answers a second for each mirror and group, while a locked key is due.

**Test.** `TestLockDelaysOnlyTheExpiryOfItsOwnKeyInAMirror`.
