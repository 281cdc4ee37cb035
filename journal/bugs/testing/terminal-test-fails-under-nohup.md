# The test of a closed terminal failed under nohup

**Found by** a run of `.ci/run`. `TestWorkloadUndoesItsFaultsWhenItsTerminalOrPipeCloses/terminal` failed in two suites, each time after its workload's whole five minutes.

**Cause, by inference.** The run had been started with SIGHUP ignored. The workload inherited that, and rightly kept ignoring the test's signal.

**Fix.** The test handles SIGHUP while it starts the command, which then gets the default action. It passes under `nohup`.

**Cost.** None. Only the test has changed.
