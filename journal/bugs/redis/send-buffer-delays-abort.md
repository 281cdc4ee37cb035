# Output in the send buffer outlasted the timeout of go-redis on a link that is slow towards the client

- **Found by** a model tester of the abort.
- **Symptom.** With 4 Mbit/s towards the client and default settings, go-redis applied a pipeline four times, and Valkey once. One had 60,000 scripts that cost a round trip. Another had 1.4 s of scripts and then 1 MB of replies.
- **Cause.** The gateway estimated the link from the rate of the input, and only for refusals. The kernel took megabytes at once, and the line of an abort cannot overtake them.
- **Fix.** Before each write of a pipeline with a write, the gateway waits until the send buffer has no more than 64 KiB, or than the link carries until the latest abort.
  The acknowledged output divided by the pipeline's age is a lower bound of that rate. If the wait lasts too long, it aborts.
- **A second tester** put the only write at the pipeline's end, behind 1 MB of replies to reads, which had not waited. It applied two to four times. So the first write waits likewise,
  and does not run after an abort. That pipeline now fails without its write (8 of 8); Valkey, whose reads are faster, completes it.
- **Options.** Waiting only before refusals missed the second case. A fixed limit for the send buffer would limit every long link to 192 KiB for each round trip.
  The estimate from the input stays, because a proxy acknowledges what it has not delivered.
- **Cost.** A pipeline whose replies would arrive in the last 0.5 s of its timeout can be aborted. The wait needs Linux.
- **Later.** One write cannot be interrupted, and the rate is unknown before the first large one. That is [fixed only for go-redis 9](late-reply-causes-resend.md).
- **Test.** `TestOutputWaitsForTheAcknowledgementOfEarlierOutput` and `TestFirstWriteWaitsForTheAcknowledgementOfEarlierReads`.
