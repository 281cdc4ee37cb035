# After a stall of half a second, pipelined scripts failed on a hot key

- **Found by** a model tester of scripts, on real processes, in a check of [another fix](short-stall-fails-timed-scripts.md).
- **Trigger.** Each pipeline has a script on a healthy key, and then one on a hot key. The hot key's group answers nothing for 500 ms.
- **Symptom.** With 1,000 connections and four such stalls, 3,292 and 3,553 of about 17,000 scripts on the hot key timed out, and most of the scripts before them. Without the first script, or on release 0.3.0, none did.
- **Cause.** A request whose first job could run still got a queue of its own, so that this job would not wait for the silent group. After the stall, hundreds of queues contended for the hot key.
- **Fix.** In a batch [with a script](postponed-command-waits-for-down-group.md), the jobs from the first one on a silent group are postponed, unless all of them are plain commands. The earlier ones run as any request. The gateway then submits the rest, which shares an isolated queue.
- **Result.** No failure in three runs, one of them without `TIME` (measured, shared machine). In three others, with a load average near 200 on 32 cores, 407 to 1,038 failed. Release 0.3.0 ran beside two of those, and failed 752 and 1,253.
- **Cost.** One more commit for such a pipeline.
- **Test.** `TestJobsOnASilentGroupShareCommitsAfterAHealthyJobOfTheirRequest`.
