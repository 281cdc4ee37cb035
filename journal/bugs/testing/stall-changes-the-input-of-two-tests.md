# A stall of the host changed the input of two tests

Found by a model that repeated the tests of real processes under freezes. Each failed once, and the product was right in both.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestDashboardOfARealCluster`, with `-race` and freezes of up to 2 s | After a freeze a group refused work at 7% of its capacity. The dashboard lists that as an overload, and the test required a peak in the heat map for each | It offers its load until four overloads have a peak of 2, and checks those. All listed ones must outlast the restart. `TestSampleHoldsThePeakOfItsSecond` shows in simulated time that no short peak is missed |
| `TestPrefixReturnsToItsTimeInALiveCluster`, with freezes of up to 4 s | A key with a TTL of 1 s expired before the deletion of its prefix. An expiry has no event, so the archived state still had that record | The record may remain if its expiry precedes the restored time |

They then passed 4 and 8 runs under such freezes, without `-race`.
