# A DEL of over 128 keys was not atomic

- **Found by** a model that checked clients' histories.
- **Symptom.** Another client could see some of the keys deleted and others not. If a group was down, the reply was `UNKNOWN` and only
  the keys of the other groups were gone.
- **Cause.** Past the limit of a transaction, `DEL` and `UNLINK` deleted each key by itself. Three limits stood in the way: a commit
  record listed 128 keys, the locks of a largest command take 20 MiB of a table of 16, and leaders end locks after 500 ms.
- **Fix.** A bulk transaction, from cluster version 3 (`wire/bulk.go`, `gateway/large_delete.go`).
  1. Its commit record lists up to 65,536 keys. A leader finishes those in windows, and resumes at the one that has failed.
  2. Its intents and its record have their own room. The first prepare in a group reserves it for all, so two commands cannot each
     hold half. A refusal is a final `conflict`, because `overloaded` would slow the gateway's other commands on the route.
  3. Leaders end its locks only once the anchor's is gone, and the gateway renews that one while it makes progress. A renewal
     changes no replicated state, and only postpones a decision.
- **Expiry.** The count is taken at the time of the last lock, and the commit has no time bounds. With them, a cache whose keys
  expire all the time could never be cleared.
- **Tried.** Without a gate in the gateway, 92 of 300 concurrent `DEL`s of 1,000 keys failed. With conflicts counted towards the
  timeout, three of eight `DEL`s of the same 20,000 keys failed. With 4,096 prepares in flight for each command, groups shed
  windows for longer than their locks lasted. A gate of two commands instead of 16 halved the throughput.
  On paper: a lock lifetime that grows with the size needs no renewal,
  but keeps the locks of a dead gateway for 10 s; one in log time would depend on a clock.
- **Tests.** `TestLargeDeleteIsAtomic`, `TestLargeDelete`, and `TestModelOfBulkTransaction`, which searches all states of three keys,
  without moves. On real processes, 1,970 `DEL`s of 300 to 50,000 keys ran beside 37 moves, 52 kills and pauses of the gateway and 25 of
  leaders. Each removed all of its keys or none, as its reply said.
- **Cost.** Measured with two groups on four cores of a busy host:

  | | Before | After |
  | --- | --- | --- |
  | 200 keys | 2–5 ms | 4–6 ms |
  | 65,535 keys | 340–430 ms | 540–1,030 ms |
  | 1,000 keys of 4 KiB | 30–45 ms | 130–340 ms |
  | Eight commands of 65,535 keys at once | 1.0 s | 5.3–7.4 s |
  | A pipeline of 1,000 commands of 200 keys | 0.8 s | 4.6 s |
  | Longest wait of another command on one of 65,535 keys | 46 ms | 0.9 s; 1.5 s and a timeout beside one `DEL` of 2.9 s |

  With all processes on one core, 3 to 78% of 32 concurrent `DEL`s of 10,000 keys were refused; before, 69 to 94% applied in part.
  On a slower cluster the wait of other commands can exceed the timeout. A pipeline of go-redis reaches its limit of 4 s sooner. The command waits for
  all earlier ones of its connection. A replica holds up to 37 MiB more.
