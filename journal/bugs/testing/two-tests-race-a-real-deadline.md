# Two tests had to finish a step before a real deadline

Found by a model that repeated the newest tests under freezes of their processes and stalls of their disk, and read them.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestNodePacesItsHandshakesAndWaitsForNoSilentPeer` failed 1 of 15 runs under frequent freezes of up to 2 s (measured): `a handshake has timed out before the last one began` | All handshakes had to begin within the first one's timeout of 5 s | The test's dialer has a timeout of an hour, so only the slot's timer can admit the next handshake. It passed 20 of 20 such runs, and fails without that timer |
| The test of a [slow restore of a prefix](../backup/prefix-restore-undoes-delete.md), by reading. It passed 6 of 6 runs under disk stalls | A put had to fail within a second. After that, the restore rightly takes the absent key for expired | `TestLateFlushKeepsADeleteThatPrecedesAbsentFrom` sets `AbsentFrom` just after and just before the time of the failure. It fails if the writer compares the time of its flush. The restore's own test has a distant expiry |

The tests of `feed_backlog_test.go` need four of eight calls to make progress within 100 ms. They passed 25 of 25 runs under frequent freezes of up to 0.3 s, and are unchanged.
