# stress-catalog-transfer-repeats

A model that tested the running programs found it. One command changed the catalog's leader up to six times.

**Cause.** Each resent request selected another successor.

**Fix.** The caller selects the successor, and names it.

**Test.** It has no Go test. The original reproduction passes.

**Cost.** None known.
