# bursts-cause-repeated-changes

- **Found by** a model that reviewed the two tests that 78f67f5 had loosened.
- **Symptom.** Of 300 simulated series of bursts, 281 caused one change. In six, a single burst caused two or three, where the manual says one.
  In seed 67, a route moved from group 2 to 1 and back. `TestRandomBurstsCauseFewChangesAndNoReversal` accepts both: it allows four changes, and
  takes only a merge for a reversal.
- **Cause.** A steep ramp is sized when it passes the watermark, and then outgrows its targets. Nothing remembers a route's former group.
- **Failed attempt.** The throughput of a source can exceed its load after a change, and raises the assumed capacity of the targets. Limiting it
  to the load changed neither the number of changes nor the large moves in 1,000 seeds.
- **Tests.** `TestBurstCausesAtMostOneSplit` and `TestBurstsMoveNoRouteBack` are expected to fail.

## The loosened tests

Both earlier assertions contradict the present policy.

| Earlier assertion | Why it is wrong |
| --- | --- |
| No burst causes a change | A step must be relieved within 100 ms, and for that time its windows equal those of a rectangular burst |
| At four times the capacity on three groups, the one with a stalled follower receives nothing | With that rule 527 increments a second succeed, and without it 730 (simulated) |

`TestGroupWithAStalledDiskCarriesWhatTheOthersCannot` has that workload again. If the preference for healthy targets is removed from
`selectTargets`, `TestGroupWithAStalledDiskIsNoTargetBesideOneHealthyGroup` fails. The case with eight groups does not.
