# consensus-full-node-never-erases

A model that tested the running programs found it. A replaced node with a full disk kept its replica.

**Cause.** It rewrote its identity before it freed space.

**Fix.** It erases the files first.

**Test.** `TestReplacedNodeErasesItsReplicaOnAFullDisk`, which fails without the fix. The original reproduction passes.

**Cost.** None known.
