# The differential test failed on slow hosts, and then tolerated any difference of expiry times

- **Found by** CI, and then by models that searched for intermittent and for weakened tests.

| Failure of `TestWhileRangesMove/differential` | Cause | Fix |
| --- | --- | --- |
| Two expiry times differed by 10.6 s | The tolerance was a fixed 10 s, but the servers run a command at times that differ by up to its pipeline's duration. That run left no trace, so this is from reading | See below |
| `ERR not applied: timed out` or `UNKNOWN`, in 5 of 5 runs with disk stalls | The stalls of a long pipeline add up towards the default timeout, as documented | [A long timeout, and a simulation of the default](verdict-depends-on-the-host.md) |

The first repair made the tolerance the longest pipeline of the seed plus 5 s. One stall then widened it for all later pipelines, because a key keeps the difference of the pipeline that set its expiry.

Now the tolerance is the duration of the reply's own pipeline plus 5 s. After each pipeline the test compares the expiry times of all keys, which it did not before, and makes them equal.
