# An import into a prepared range undoes the preparation

- **Found by** a model tester of the operator's tools, on real processes.
- **Trigger.** `import` fills an empty range after `prepare --pattern`.
- **Symptom.** One of four groups can get half or three quarters of the keys, without a warning. Import first, and `prepare` then.
- **Cause.** `presplit` passes only its own cuts to `Split`, and a cut moves keys only up to the next existing boundary. Its cuts lie a few keys from
  the prepared ones, so each piece ends on either command's group, at random.
- **Status.** Open. A possible fix: add a cut for each existing boundary, as `assignPieces` does for `prepare`, and do not pre-split pinned routes.
- **Test.** `TestImportKeepsAPreparedRangeBalanced`, marked as expected to fail.
