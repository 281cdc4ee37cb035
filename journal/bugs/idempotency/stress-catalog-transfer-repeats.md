# stress-catalog-transfer-repeats

A model that tested the running programs found it. One command changed the catalog's leader up to six times.

**Cause.** Each resent request selected another successor.

**Fix.** The caller selects the successor, and names it.

**Test.** `TestResentTransferChangesTheLeaderOnce`, which runs the command against fake processes and fails without the fix. The original reproduction passes.

**Cost.** None known.
