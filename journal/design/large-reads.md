# Large reads without locks

**Problem.** An `MGET` of over 128 keys read them twice, and after two attempts with a change locked all. One connection that repeated an `MGET` of 50,000 seats and their counter raised the p99
of 1,000 checkouts/s from 4–21 ms to 4.4–5.0 s, and 16 of its 23 reads failed too. Any seat that was sold during the second read, which takes 100 ms, made the attempt fail.

## Options

| Option | Result |
| --- | --- |
| Never lock more than a few keys | Protects the sale, but such a read would never succeed during one |
| Lock only the hot counter | Helps only if every writer uses a key of the read |
| A snapshot at one stamp, as a feed takes | Serializable, but not in real-time order: of two writes on two groups by two processes, it can have only the later one. It also needs a feed on the keys |
| Several versions of each key | Not built. A blind put does not read the record that it replaces, and the choice of the version has the same problem |
| **Lists of changed keys, and a short pause** | Chosen |

Without synchronized clocks, a real-time instant on several groups needs a moment in which none of them changes the keys. So the aim was to make that moment a few round trips long, whatever the number of keys.
The result depends only on the lists. A leader's pause is advice, so it needs no log entry, and does not survive a handoff or an election.

| Detail | Reason |
| --- | --- |
| A lock counts as a write | The commit of its transaction takes effect before its finish writes the key |
| Transactions that began before the pause pass it | Their locks would otherwise stay until it ends |
| Pauses start at the multiples of 100 ms | Readers on all gateways then share one, on all groups |
| An expiry needs a second round without changes | A key that is reported as expired must have been so before any write that the read omits |
| Locks remain for cluster version 3 and slow networks | A pause of 30 ms has no room for the rounds of a transaction there |

Without the listing of locks, or without the reset at a move, one case each of `TestBulkReadWithoutLocks` fails.

## Model

`TestEveryOrderOfAReadWithoutLocksReturnsOneInstant` runs the production reader of three keys against two abstract groups, in every order of its operations and of up to three changes:
writes, deletes, the steps of a two-phase commit, moves, writes that no list has, and steps of either log time. All 204,628 runs return the state of one instant. The search finds a wrong result without any one of five rules:
locks are listed, a get waits for a lock, a move starts another list, so does an unlisted write, and a list has the log time. It has no pauses, which decide nothing, and no fallback to locks.

## Figures

Simulated, 1,000 checkouts/s on two groups beside three readers of 4,000 seats: 57 reads in 2 s, and the slowest checkout took 23 to 26 ms.

[The page of earlier figures](../measurements/earlier-figures.md#reads) has the measured ones. **A sale that shares one gateway core with the reader still misses a p99 of 50 ms.** The read takes about 150 ms of that core and
allocates tens of megabytes, and Go polls the network only every 10 ms while a goroutine is runnable. A sleep after every 2,048 keys gave 38, 148 and 151 ms, against 65, 140 and 177 without it,
which is within the noise of that host. Garbage collection is the probable rest; that was not traced.

A pause [holds only the keys of its readers](../bugs/security/large-read-pauses-other-keys.md), and the scripts that write and use one of them.

Equal large reads are not merged. Reads of up to 128 keys on several groups still take shared locks after a change, so `read-role-locks-delay-writes` stays open.
