# Through a gateway, `MaxPendingBytes` refused calls of every range

A model that tested the Go client found it. Over half of the gets of an idle range failed while another range had a
backlog.

**Cause.** The relay client refused any new call at the limit.

**Fix.** It first fails the calls that the gateway has evicted, then its oldest calls if they are 100 ms old and later
ones have succeeded. It has no routes, so that is its sign of a backlog. Steps of two-phase commits are not refused.

**Tests.** `TestBacklogLosesItsOldestAtMaxPendingBytes`.

**Cost.** An evicted write that the gateway still holds has an unknown outcome.
