# A script failed because a later one was on a stalled group

- **Found by** a model that tested the Redis protocol.
- **Symptom.** Of two pipelined scripts, `APPEND`s or `INCRBYFLOAT`s, the first failed although only the second had a key on a
  paused group.
- **Cause.** The jobs of a queue share one read of their keys, and one commit.
- **Fix.** If a shared read takes an eighth of its timeout, each key is probed. The first job with a silent key ends the round
  before it. A job that shares no key with the round has its keys read before it joins, even if it only writes them.
- **Tried.** On paper: a short deadline for the shared read. On a slow cluster every round would have lost that time.
- **Open.** A group that stalls between a round's read and its commit still fails that round, and so does one whose key a script
  writes without declaring or reading it.
- **Test.** `TestLaterStalledJobFailsNoEarlierOne`.
- **Cost.** A pipeline of scripts that only write, each on its own keys, takes one more read for each commit. The earlier script
  is answered about 400 ms late.

## Open: `stalled-script-fails-earlier-ones`

`TestLaterWriteOfAnUndeclaredStalledKeyFailsNoEarlierJob` shows the second case, and is expected to fail.
