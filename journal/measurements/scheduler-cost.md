# What the sampler and the scheduler cost

Measured on 12 cores of a shared AMD EPYC virtual machine.

| Work | Cost | Command |
| --- | --- | --- |
| The sampler at 500,000 puts/s | 1.7 to 2% of a core | `go test ./internal/storage/sampler -run - -bench .` |
| The sampler for a checkout of three keys | 0.27 µs | `go test ./internal/storage/sampler -run - -bench Checkout` |
| A leader's short window | 0.2 ms, so 2% of a core during a surge | |
| A step on all of 200 groups at once | 26 windows of 1.1 kB from each, and 0.11 to 0.13 s of one core in all to decode and count them | `go test ./internal/control/scheduler -run - -bench Surge -benchtime 2x` |
| A round with its reports, at 200 groups of which 30 are overloaded by 250 warm routes each | 14 ms | `go test ./internal/control/scheduler -run - -bench Round/overloaded=30 -benchtime 60x` |

[Scale](../../docs/reference/scale.md#the-control-plane-at-1000-groups) has the other rounds, at 200 and 1,000 groups.
