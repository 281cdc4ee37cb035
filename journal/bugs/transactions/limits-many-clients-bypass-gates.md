# With many clients, an overload of checkouts lost most of its goodput

- **Found by** a model tester of the system's limits, on 200 groups with 2,000 clients, and then on one machine.
- **Symptom.** At 2.5 times the capacity, 200 clients had a third of the goodput of two.
- **Cause.** Each client's gate starts at 2,048 attempts and never falls below 4, so many gates limit nothing. The attempts took their locks, their commits waited in the gateway, and leaders aborted them.
- **Fix.** The engine answers the first message of a transaction from its routes, before any lock. Its `startLimiter` now delays that answer while the rounds on one of those routes wait.
  A gateway's engine sees all of its clients, also those of release 0.3.0, and by default 128 clients or more use gateways.
- **Test.** `TestGoodputOfCheckoutsAtThreeTimesTheCapacityOfTheirStock`.

Simulated checkouts a second from the third to the sixth second of three times the peak of 500, with an artificial capacity and a timeout of 1 s. One seed; "after" includes [the share of resolves](limits-resolves-starve-commits.md).

| Clients | Before | After |
| --- | --- | --- |
| 2, direct | 190 to 420 | 500 to 530 |
| 40, direct | 40 to 140 | 460 to 520 |
| 400, direct | 0 | 400 to 480 |
| 400, one gateway | 0 | 470 to 580 |
| 2,000, 16 gateways | 0 | 490 to 570 |
| The same, with 30 ms between replicas | 0 | 410 to 540 |
| The same, and seats and buyers as scarce as the stock | 100 to 200 | 410 to 520 |

| Option | Result |
| --- | --- |
| Each gate earns starts by prompt attempts | The tester's patch. A client that starts one checkout a second has too few samples, and old clients stay unlimited. Not built |
| The engine earns a start with each round | Not built. Checkouts of a sold seat send no commit, so the credit would leak |
| Each late round shrinks the window | One old backlog took it to its floor, and the goodput to 2 a second. The window now stays above what Little's law gives for that round |
| Wait at the scarcest limiter, and owe the others | With three scarce groups the goodput fell to 280 in some seconds. A transaction now passes them in turn |
| A floor of one start in 2 s | Clients with few calls had refusals for 3 s after the overload. It is two a second |

Measured on a separate machine of 32 cores whose host was contended, in three alternating runs of commit 93907b2d and of a build with these fixes, those of [hot keys](hot-keys-collapse-checkouts.md) and unrelated ones.
There is no artificial capacity, and the timeout is 1 s. The peak was not measured, so the second row does not confirm the 85%.

| Load | Before | After |
| --- | --- | --- |
| 30,000 checkouts/s from 8 clients, p50 in ms; none fails | 9.1; 6.3; 6.0 | 16.5; 6.8; 5.8 |
| 90,000/s from 2,000 clients on four groups that share two cores: successes a second in the last 4 of 8 s | 40; 3,100; 1,600 | 12,400; 14,700; 10,300 |
| The same, in the first 2 s | 380; 1,700; 1,800 | 4,400; 4,000; 350 |

So on real processes the backlog of such a step still takes about 3 s to clear.

### The peak and three times the peak on real processes

Five groups on 32 cores, with the stock alone on a group whose three replicas share one core. Successes a second from the third second of the overload on, in three runs, without a check of the history.
In the last two rows eight busy loops share that core too, so that the machine can offer three times the peak. There the peak is the best two seconds of a ramp, and the host was contended.

| Clients | Peak | At three times the peak | Share |
| --- | --- | --- | --- |
| 2, direct | 66,000; 68,000; 48,000, with 8 clients | 54,000; 51,000; 67,000 | 0.82; 0.76; 1.40 |
| 400, direct | The same | 15,000; 14,000; 11,000 | 0.22; 0.20; 0.22 |
| 2,000, four gateways. The generator lagged by over 0.5 s | The same | 24,000; 28,000; 30,000 | 0.36; 0.41; 0.63 |
| 2,000, four gateways, busy loops | 7,100; 5,000; 4,900 | 4,000; 4,700; 6,000 | 0.56; 0.96; 1.21 |
| 400, direct, busy loops | Under 2,000, where the ramp began | 0 to 300 at 5,000 offered, in two runs | Under 0.2 |

Through gateways the leader used its whole share of the core, aborted no commit, and nearly all of the excess was refused. The scatter is too wide to confirm 85% in each run.
Hundreds of direct clients do collapse a group whose CPU is the limit. Each sends every operation in its own frame, so a refusal costs about as much as a commit: in one run the leader shed 24,500 attempts a second
and answered 2,600 probes beside 1,800 commits. The simulation charges nothing for a frame. That remains part of [`clients-without-gateways-go-direct`](../redis/clients-without-gateways-go-direct.md).

**Cost.** The engine decodes each Prepare and two-phase Commit once more. During an overload a checkout waits for up to half of its timeout before it starts.

**Limits.** Each direct client may start two checkouts a second, so 400 of them keep only 0.8 of a peak of 500. A client of release 0.3.0 repeats a refused call until half of its timeout has passed.
