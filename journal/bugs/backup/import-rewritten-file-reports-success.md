# An import succeeded although its file had been rewritten

- **Found by** a model that tested the operator's tools.
- **Symptom.** The cluster got a mixture of both contents, or only a part, and the command reported the totals of the
  validated file.
- **Cause.** The file is read twice, and nothing compared the second pass with the first. The progress file then
  recorded lines of the new contents under the hash of the old.
- **Fix.** The first pass keeps a hash of each MiB. The second checks a chunk before it parses any of it, and the import
  stops at a difference.
- **Test.** `TestImportStopsAtAChangeOfItsFile`. The original script was lost, so the test follows the code.
- **Cost.** 8 bytes of memory for each MiB of input.
