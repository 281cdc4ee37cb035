# A flipped bit in an archive's JSON restored a wrong state

- **Found by** a model tester of the operator's tools, with selected bits.
- **Symptom.** With another bound of a shard in `archive.json`, `restore --prefix` overwrote live keys with those of the base backup. With a higher stamp in a base's
  document, a restore lacked 552 and 236 writes. Both succeeded.
- **Cause.** Segments and the manifests of backups had checksums, but these two documents did not.
- **Fix.** Each has the field `sha256`. No release has written an archive, so one without it is refused.
- **Test.** `TestFlippedBitOfADocumentIsRefusedOrChangesNothing` flips every bit.
