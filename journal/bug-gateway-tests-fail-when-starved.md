# Two tests of the gateway failed on a starved machine

- **Found by** a run of the tests on an overloaded machine, and by the model that reproduced it.
- **Symptom.** In `TestConnectionAndIdleLimits`, the connection that should be refused was admitted. That repeated in 5 of 27 runs of a process that
  was stopped for up to 4 s at a time. `TestShutdownWaitsForAPausedPipelineWithAWrite` lost its connection in 1 of 8 runs beside 24 other processes on one core.
- **Cause.** The first test kept its connections busy with `GET`s that timed out after 6 s. A connection was then idle, and rightly evicted. The second
  needs a stall of over 5 s, and passed 600 starved runs alone. The likely source is a parallel test that copied 120 MB at once, which a garbage collection
  has to wait for. That was not proved.
- **Fix.** The first test blocks the engines, so its `GET`s end only with the test. The large pipeline is written in parts. No assertion has changed.
- **Cost.** None.
