# One range's backlog delayed all calls through a gateway

A model that tested the Go client found it. With 25,000 puts/s on an overloaded range, four of five gets of an idle
range failed.

**Cause.** Calls that the gateway held back filled the one limit of 65,536 calls in flight.

**Fix.** The fixed limit is gone. `MaxPendingBytes` and the gateway's refusals bound the calls in flight.

**Tests.** `TestBacklogAtTheGatewayHoldsNoCallBack`.

**Cost.** More of a backlog waits in the gateway, within its budget.
