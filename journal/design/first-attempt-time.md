# The time of a first attempt

## Problem

An idempotency record expires, and a repeat must not count as a new write afterwards. Release 0.2.0 sent the *age* of the first attempt.
An age is lowered by a clock that steps back, and omits the time in sockets. Redis had no such form at all, so each way in which a repeat
could go unanswered for a retention was a duplicate. Five open bugs had one of these two causes.

## A write with a time

| Option | Result |
| --- | --- |
| Replace the age by a time, accept it up to 15 s ahead of log time, and compare it with the log time of forgotten writes | Not built. It needs no new state. But a caller that is 16 s ahead, or a cluster whose time is behind after a pause of its machines, refuses every checkout. Both work in 0.2.0 |
| The same with a lead of 5 minutes | Not built. Through a node of 0.2.0 the time must become an age again, which would be up to 5 minutes too low |
| Encode the time in fields that 0.2.0 ignores | Not built. It needs no negotiation, but no one field is free in both a write and a commit |
| **Send both. The time is compared only with the times of forgotten records** | Chosen |

The group keeps one number, the horizon: the latest stated time of any record that has expired. A write without a record applies only above it.
No clock enters that comparison, so the proof is one line. The age keeps every promise of 0.2.0, and a client removes the time for
nodes or gateways that cannot decode it. So the arithmetic of ages stays for as long as 0.2.0 clients do.

- **A fast clock** would raise the horizon above all other callers. Its record therefore lives until its own time plus the retention. That time is rounded up by at most
  a quarter of the lead: callers a day ahead use no more buckets than others (`TestWrongLogTimeRefusesNoNewWrite`).
- **A slow clock** is refused once it is a retention behind other callers. That cannot be avoided: its first attempt equals the repeat of a clock that has stepped back.
- **A restore** covers times up to its own start. A record whose time was ahead carries that time after its result, where 0.2.0 ignores it. Not covered: such a
  record that is only a placeholder, or that expires before it is restored. The age covers those.
- **Early refusals.** The margin of 30 s on the age is 17 s for a write with a time, because the start of its session bounds the time in sockets. The first attempt may have come from a client of 0.2.0,
  with a time 15 s ahead. A margin of 2 s overlooked that, and a repeat applied twice after a raise (`TestRepeatOfAFirstAttemptWithoutItsTimeAfterARaise`). For the same reason [the refusal after an outage](../bugs/idempotency/outage-refuses-within-retention.md) stays.
- **The step to version 4** does not raise the horizon to its own log time. That would cover earlier first attempts too, but refuse every write while log time is ahead of the callers.
  Nor would it cover a first attempt whose clock was ahead: its repeat meets the same state as that of a lost attempt (`TestRepeatAfterAnUpgradeAndAClockStepBackEqualsAValidRetry`). So the guarantee states this limit.
- **Wrong guess:** that the time would let a lookup skip old buckets, and so fix [the slow counter](../bugs/idempotency/idempotent-counter-slows-down.md). A caller that passes a new time
  to each attempt gets its first result today, and would get a duplicate.

Cost: 7 bytes an operation, and a binary search over about a dozen steps for each new record.

## A write without a time

A repeat that reaches a gateway within the retention must keep the promise, even if it cannot be answered. Earlier fixes tried to answer in more and more
cases, and [one was undone](../bugs/idempotency/lookup-uses-up-extra-time.md) because the waits added up. Now a command that times out sends one lookup that nothing waits for, and
that lookup renews the record; [no other does](../bugs/idempotency/repeats-renew-records-without-end.md). That covers a chain behind a lock, a lookup without time, and the limits of pipelines and shutdowns at once. A command that is refused
as overloaded renews [at a bounded rate](../bugs/idempotency/overloaded-repeat-renews-nothing.md). All renewals of an engine share one caller's part of an overloaded route.

A renewal leaves two copies of a record, and the model found three mistakes in the fetch of a moving key:

| Found by | Mistake |
| --- | --- |
| The model, 3 of 40 seeds | A fetch returned the first live copy, not the one that lives longest |
| The model, 2 of 600 seeds | The disk's copy from a deleted span hid the renewed one at the origin |
| The simulation of bulk calls, 1 of 24 seeds | The fix of that skipped the disk, and also the checkpointed layers of the cache, so a transfer applied twice. The model had no checkpoint without a crash; with one it fails at once |

[Two more](../bugs/idempotency/partial-import-loses-renewal.md) needed a key that is imported in part.

## A large DEL with a long first key

Each intent holds the anchor, so a long first key among thousands cannot be one, and its record is a second write.

| Option | Result |
| --- | --- |
| Refuse the command | It deletes the mechanism, and breaks programs that work |
| A prefix of the first key as the anchor, with one record | A gateway of 0.2.0 would not find that record, and apply the repeat |
| The first key's record after the commit | A crash in between lets the ID run with other arguments |
| Two levels of anchors | The middle intent must be finished last, which every leader would have to know |
| **Keep the claim before the commit; bound the commit in log time; renew the claim; copy the result to the first key** | Chosen |

A failure after the claim is now `UNKNOWN`, because the ID is bound to its arguments. That only makes the reply true; the gain is that the repeat runs at any time.
If the gateway stops between the commit and the copy, a repeat needs the anchor's group, as in 0.2.0. Below cluster version 4 nothing renews the claim, so
in that case an outage of the first key's group extends only what is left of the claim's retention.
