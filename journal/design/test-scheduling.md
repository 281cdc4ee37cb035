# Scheduling the tests on one machine

## Problem

`.ci/run` took 22 to 26 minutes on 32 cores, and tests of real processes timed out now and then, although the seed
searches ran under `nice -n 15`.

## Why `nice` protected nothing

With autogroups, Linux divides the CPU among sessions first, and applies `nice` only within one. Each process of a local
cluster has its own session. So all test binaries of one `go test` together, with their in-process gateways and clients,
had the weight of one storage node. Several packages of long searches also lacked the low priority.

A model on 4 cores of a busy host had 16 low-priority and 6 normal busy loops in one session, and 6 in sessions of their
own (measured, three runs):

| A probe that needs 20 ms of CPU | Median | Longest |
| --- | --- | --- |
| In the shared session | 260 to 376 ms | 413 ms |
| In its own session | 40 to 44 ms | 53 ms |

So `.ci/prioritize` starts each package of real-time tests in its own session. The searches also leave a quarter of the
cores alone, and `-p` and `-parallel` bound the clusters that run at once. These two were not measured by themselves.

## Time

The tails were serial, not short of CPU. About 280 simulated tests became parallel, as did the upgrade tests.

| Step (measured, one run on a quiet machine of 32 cores) | Duration | CPU time | Last package, and its earlier duration |
| --- | --- | --- | --- |
| Installation, build and lint, now at once | 131 s | | |
| Tests | 316 s | 4,869 s | `gateway`, 310 s; before, `faulttest` took 611 s, and now 216 s |
| Tests with the race detector | 444 s | 9,152 s | `engine`, 415 s; before, `upgradetest` took 722 s |

That checkout had no Git history, so it skipped the tests of mixed releases. With them, the parallel `upgradetest` took 410 s
under the race detector on a busy host. One test took 406 s of that, for the JSON of 90 MB; through the Go client it takes 49 s.

Two tests failed in that run. One did not repeat a killed promotion, which fits its error's line.
`TestConcurrentRequestsGetOutcomesThroughShutdown` uses real time within a low-priority package, and its clients ended
with the first leader. It now follows the leader. That run had up to 210 runnable threads, so `-parallel` has since
bounded the searches too.

## Two halves of the machine

CI still refused submissions. In one sampled run, 11 of the 15 packages with real processes ran within the same minute, with up to 161 cluster processes, and the gateway's
tests waited 3.1 s for a core in each second that they ran. Priorities did not restrain the cluster processes, because each has its own session.

`.ci/run` now pins the simulated packages to one half of the cores and the others to the other half, four at a time, with their files on tmpfs in every pass. `.ci/isolate`
keeps only the own session of `.ci/prioritize`. Running the real processes after the simulations, two packages at a time, was estimated at 18 minutes without the race detector,
which leaves no time to repeat a run. No order removes the hypervisor's steal time, so the script prints it. It also continues after a failure, and runs the quick suite, which
had once stopped passing unnoticed.

## Rejected

| Option | Reason |
| --- | --- |
| Both passes at once | It doubles the load beside the tests with timeouts, and the passes would have to share one `TMPDIR` for their ports |
| Parallel comparisons with Valkey, which take most of the gateway's time | They depend on the clients' real timeouts |
| `GOGC=400` | 19% less CPU time for three fault tests, but packages already reach 10 to 19 GB |
| `GORACE=atexit_sleep_ms=0` | Not tried. It would save a second for each command, and change the timing of every test that runs one |

## The quick suite

It had grown to about 650 s of CPU time with linking (busy host). 18 slow tests moved to the full suite, and it takes 213 s
on two cores. It had also stopped passing: a skip within `sync.OnceFunc` panicked, and five tests needed root.
