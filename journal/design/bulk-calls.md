# Bulk calls in the coordinator

## Problem

The gateway had a second two-phase coordinator for reads and deletes of over 128 keys, with goroutines, sleeps and semaphores. The simulation cannot run those,
so no seeded fault test had ever run a bulk transaction, and its tests needed real clusters and real waits.

## Options

| Option | Result |
| --- | --- |
| Coroutines (`iter.Pull`), which keep the sequential code | Not built. Each is a goroutine, and a simulated crash would leak it |
| A flag on `twoPhaseCommit` | Not built. Its attempts run in the callbacks of any goroutine and have no windows. A bulk attempt has timers that run beside its results |
| **Continuations on the coordinator's executor, with the shared parts in one place** | Chosen |

Both kinds of attempts now share the cleanup, the decision from a commit's result, births and backoffs. The prepares stay separate: one kind collects votes with values,
and the other streams windows. The code is longer than before, because continuations are; the paths for release 0.1.0 are gone. Ordinary transactions gain from the shared
cleanup: a finish that the engine refuses as overloaded is submitted again, where the key used to stay locked for 500 ms. `Close` now also waits for a bulk cleanup.

## Tests

`TestBulkCallsUnderRandomFaults` deletes blocks of 130 to 1,100 keys while others read them together with the accounts of a bank, under all faults of the simulation,
crashes and pauses of the coordinator, and route changes. A read must see a whole block or none, in real-time order, and balances that add up.
The scripted tests moved to the simulation too. One of them can now pause a group for 52 s under a commit, which the old test could only imitate.

The first version of the random test crashed coordinators at random times, and had no unknown outcome in a run. Crashing within 8 ms of a call's start gave
123 in 24 seeds. It found no bug in the bulk calls, and one in [a new fetch of idempotency records](first-attempt-time.md#a-write-without-a-time).

## The time of a large `DEL`

One of 1,000 keys of 20 bytes took 8 to 19 ms. One of 65,535 took 0.5 to 1.3 s, once 2.9 s, and others waited for up to 1.5 s (measured: three runs; two groups and two gateways on four cores of a busy host).
