# ops-init-with-one-endpoint

A model that tested the running programs found it. `init` with one endpoint created a catalog of one.

**Cause.** Nothing compared the endpoints with the node's own.

**Fix.** It refuses one endpoint if that node is configured with more.

**Test.** `TestInitRefusesOneEndpointOfSeveral`, which runs the command against fake processes and fails without the fix. The original reproduction passes.

**Cost.** None known.
