# `workload run` left nodes paused when its output closed

- **Found by** a model that tested sales.
- **Symptom.** After SIGHUP or a closed pipe during a `pause` fault, all nodes stayed stopped.
- **Cause.** Only SIGINT and SIGTERM ended the command's context.
- **Fix.** SIGHUP, unless it is ignored as under `nohup`, and a write that gets `EPIPE` end it too, for every command.
- **Test.** `TestWorkloadUndoesItsFaultsWhenItsTerminalOrPipeCloses`.
- **Cost.** None.
