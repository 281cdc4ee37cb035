# consensus-force-recover-new-address

A model that tested the running programs found it. A removed replica at a new address never rejoined.

**Cause.** The address check preceded the check for a retired ID.

**Fix.** A retired ID may register at a new address, and is then erased.

**Test.** `TestRemovedReplicaRejoinsAtANewAddress`, which fails without the fix. The original reproduction passes.

**Cost.** None known.
