# ops-simultaneous-init-splits-catalog

A model that tested the running programs found it. Simultaneous `init` commands stored different cluster IDs.

**Cause.** Each used its own order of nodes.

**Fix.** All use the order of the names, so the first node decides.

**Test.** `TestInitBootstrapsInTheSameOrderForAnyOrderOfEndpoints`, which runs the command against fake processes and fails without the fix. The original reproduction passes.

**Cost.** None known.
