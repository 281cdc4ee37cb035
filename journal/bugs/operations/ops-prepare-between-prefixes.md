# `prepare event/42/ event/43/` of an empty range left the whole sale on one group

- **Found by** a model that tested the operator's tools.
- **Symptom.** The command succeeded with cuts such as `event/42\x84UUUU`, so every key of the event was in the first piece.
- **Cause.** The bounds `2/` and `3/` were read as numbers. The slash selected the alphabet of all bytes, which has 256 keys between them.
- **Fix.** Bounds that are text count only up to the first separator after their common prefix. These are then one apart, and the command asks
  for `--pattern` or `--like`. UUIDs and bounds with further fields get cuts in their own alphabet.
- **Test.** `TestDivideSpan` has both cases that were found.
- **Cost.** Bounds such as `event/7/1/00000 event/7/2/50000` are refused for more than one piece; they gave empty pieces before.
