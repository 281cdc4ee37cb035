# Real fields and opcodes over the old encoding

## Problem

Release 0.2.0 added its options to fields that an opcode did not use, so that release 0.1.0 would forward them. `Delta` had seven
meanings, `UpperBound` three, and two flags two each. A watch was an expire that could not succeed. `HasReadRole()` was true for every
increment by 1, and only its callers' context kept that from being a bug. Those bytes are in stored logs, in the fingerprints of stored
idempotency records, and in the requests of a release that must run beside this one.

## Options

| Option | Verdict |
| --- | --- |
| New encodings from cluster version 4 | Not built. The old decoder must stay for the logs, and the old encoder for the upgrade, so there would be two of each. A gateway forwards encoded operations, and would have to transcode by the version of each link. A get step with a new flag would also change its transaction's fingerprint, so a repeat across the upgrade would be a mismatch |
| Keep the accessors, and check the opcode in each | Not built. It fixes `HasReadRole`, but `commit.UpperBound = 5` still compiles and sets a time |
| **Precise types in memory, the same bytes** | One file translates. Nothing is negotiated |

The three new opcodes have values from 0x80, which the decoder refuses. Otherwise a new leader could log one for an old follower.
Each opcode lists its flags, so a flag of a prepare on an increment is invalid. Puts, deletes, increments and expires decode unchanged even with
options that they do not use, because the hash in an idempotency record covers those. New options go into the extended mask, and
`GetMinClusterVersion` keeps them out of the log until every replica knows them.

Validation by a function in the opcode table was not built: the table would refer to itself through the steps of a transaction, and the indirect
call would move each decoded operation to the heap. The table has traits instead. It has a cost class, and the sampler keeps the calibrated numbers.

## Evidence

- Release 0.2.0 encoded 13 operations, which cover each translation. This build gives the same bytes.
- `TestOldLogsApplyAsInTheirRelease` applies 30,000 operations of each format, with random options on all logged opcodes, and 20 moves.
  Results and scrub digests equal those of release 0.2.0. The reference for formats 1 and 2 is that release too, not their own.

## Cost

The figures include the [mutation path and the engine's interface](engine-boundary.md), and two options of version 4. All are measured.
The machine was overloaded: alternating runs of one build differed by a factor of two. So both builds ran at the same time on one core,
seven times, and the figure is the ratio of their user CPU times. Cachegrind counted the instructions, before the last fix below.

| Benchmark | New over old: median (range) | Instructions, old | New |
| --- | --- | --- | --- |
| `DecodePut` | 0.893 (0.817 to 0.934) | 306 | 276 |
| `AppendPut` | 0.995 (0.982 to 1.029) | 266 | 263 |
| `HotPut` | 0.993 (0.957 to 1.012) | 2,607 | 2,611 |
| `HotGet` | 0.967 (0.940 to 1.014) | 1,180 | 1,173 |
| `ColdGet` | 1.020 (0.977 to 1.062) | | |
| `IncrementOneKey` | 1.038 (1.013 to 1.059) | 3,277 | 3,338 |
| `HoldAsTransaction` | 1.033 (0.963 to 1.044) | 24,978 | 25,850 |
| `TwoPhases` | 1.020 (0.979 to 1.043) | 25,985 | 27,268 |

The store's benchmarks include the encoding. About half of the added instructions of `TwoPhases` are the sender's copy for the translation.

What went wrong:

- The first version decoded a put in 18.9 ns instead of 12.7 (the best of seven runs). An operation without options now skips the
  general validation, and a test checks that shortcut for all 65,536 opcode and flag bytes.
- The encoder had 289 instructions. Plain branches for its masks, instead of a selection for each bit, removed 26.
- Instruction counts hid a cost: an increment had 2% more instructions, but took 8% longer. Assigning the fields of its next record one by one,
  instead of from a literal, halved that. The likely cause is a wide load that waits for narrow stores; no hardware counter was available to confirm it.
- A later edit of `GetMinClusterVersion` dropped the case of exclusive locks, and no test of the changed packages failed. One now requires a version for each new bit.
