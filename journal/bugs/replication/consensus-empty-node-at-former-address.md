# consensus-empty-node-at-former-address

A model that tested the running programs found it. An empty node at a moved node's former address ran the same replica ID, and an acknowledged write was lost.

**Cause.** The group accepted any process that announced the ID, and the catalog gave it to the recorded address.

**Fix.** Each voter stores the address and directory ID of every peer, and admits a starting process only if it keeps one of the two. An exhaustive model, written first, found no two holders in 380,576 states of a group of three with one empty or rolled-back voter. It found two if any directory with data is admitted. It omits delayed frames and groups of five.

**Test.** `TestEmptyNodeAtAFormerAddressIsNoSecondReplica`, which fails without the fix. The original reproduction passes.

**Cost.** New fields in `identity.json` and in peers' queries. A moved or wiped replica joins only after its peers have stored the change.
