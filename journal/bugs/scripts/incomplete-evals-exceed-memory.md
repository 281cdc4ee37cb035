# Incomplete `EVAL`s exceed a gateway's memory limit

- **Found by** a model that tested the [storing of every received script](refused-exec-uncached-script.md), in one run.
- **Symptom.** 1,200 connections each stopped within a source of 60 KB. They held 89 MB against a limit of 42 MB, and another client's `SET` of 100 KB was refused.
- **Cause.** That fix made `Parser.Discard` wait for the source, so each connection keeps up to 64 KiB.
- **Open.** No fix was tried. Undoing it would let transactions of ioredis commit without their script, which is worse.
- **Test.** `TestIncompleteEvalCanBeDiscarded` is expected to fail.
