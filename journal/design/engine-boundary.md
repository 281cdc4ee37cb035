# One mutation path, one table of namespaces, and the engine's boundary

## Problem

Feeds need one function that sees every write, collections need a namespace and a record type, and data beyond the memory needs another
engine. But records were stored at five call sites, 17 files knew the key layout, and the state machine used 52 members of the engine.

## Mutations and namespaces

`applier.mutate` takes the kind of the change. A **write** updates the removal log, the watches and the scan cache. A **copy**, from an import or a restore,
does not: treating it as a write would drop the watches that have moved with the span, and a feed would report each moved key again.
Expiry stays without an entry, because one for each key would double the log of holds.

| Where the type of a record is stored | Verdict |
| --- | --- |
| A new first byte of the value | Every stored value would need a rewrite, or a second mark to tell old from new |
| A namespace for each type | A get would need one lookup for each, and a blind put a deletion in each |
| **Bit 63 of the encoded revision** | Revisions stay near or below 2^62, so all stored records are strings already. A collection pays up to nine bytes for it |

The cache, the tables, exports, scans and intents carry the type. No operation writes a collection, or refuses one: that comes with the first that does.
A restore writes its records as puts, so it must be taught the type then.

An export now loops over the table's namespaces, and its cursor within one key may lie in any attached one. Only one such namespace exists, so that is untested with two.
Restoring attached records is still specific to idempotency.

## The engine's interface

| Option | Verdict |
| --- | --- |
| A Go interface with `Get`, `Put` and `Scan` | Not built. The record argument would escape to the heap. One `Get` also hides that a read has two steps, of which only the first may hold the mutex |
| Export the members that were in use | The cache and Pebble's iterator would be the interface |
| **Concrete handles: `Writer`, `Reader`, `Loader`, `View`, `PinReader`** | The cache and the lookup index move to `engine/internal`, so the compiler enforces the boundary |

- The store owns the mutex, and lends it to the engine. An entry changes sessions and records together, so one lock must cover both.
- Ownership reaches the engine only as `RemovalRule`. The scan cache holds pages of the wire format, so it went to the store, and shares the budget through `Owner`.
- The engine reports corruption within its own reads. Before, each caller did, and the preload left it to the entry.
- `Engine` still exports 33 methods, most of them for status, sizes and repair. The two steps of a read, the buckets of idempotency records and the scan's estimated end
  remain visible, because each was introduced for a measured gain.

The engine's tests moved with it, onto a state machine that has only an index and a time. [operation-fields.md](operation-fields.md) has the cost on the hot path.

## The test against a map

`TestEngineMatchesMap` runs 600 random calls a seed. Entries and checkpoints overtake open reads; the power fails before a random write of a checkpoint or of a
snapshot's installation; writes fail for a while or once, and reads once or for good. 200 seeds had 3,367 crashes within a change, 2,955 failed checkpoints and
1,227 stops for corruption, and no mismatch (measured, before single failed writes were added; 48 seeds after).

Twelve faults were put into the engine, one at a time. Four seeds found ten of them.

| Missed | Why |
| --- | --- |
| A checkpoint ignores the error of one part | A failing disk also failed the metadata's table. The test now also fails single writes, and finds it |
| The reclaimer skips expired tables that the rule retains | Still missed with 32 seeds, probably because their tables rarely expire as a whole. `TestExpiredTablesThatTheRuleRetainsAreKept` is aimed at it |

A seed fixes the calls, but not Pebble's goroutines, so a fault may meet another write in a second run. Errors in Pebble's manifest other than a full disk end the process, and are not injected.
