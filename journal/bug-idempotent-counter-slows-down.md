# A counter with idempotency keys fails operations after about ten minutes (open)

- **Found by** a model that measured [sustained load](sustained-load.md).
- **Symptom.** One counter at 120,000 writes/s, each with a new idempotency key, failed 0.8% of its operations, all after second 656. The first
  records expire at about that time.
- **Attempt.** Two more runs of about 14 minutes, with one core a node, files in memory and CPU profiles from minute 8 on. The machine's load average was
  40 to 110 on 32 cores, so neither isolates the cause.

  | Run | Failed, all as overloaded | First failure | Note |
  | --- | --- | --- | --- |
  | Normal priority | 14.3 of 100.8 million | Between seconds 540 and 570 | In the worst minute the nodes used only 28 to 41% of their cores, which other processes shared |
  | Raised priority | 1.9 of 97.2 million | Between seconds 180 and 240 | None failed from second 360 to 600 |

- **What the profiles show.** Both runs failed operations before any record had expired. In the second, the reclaimer stayed below 11% of a core after
  the expiry. The search for a new idempotency key in the tables' filters and blocks rose from about 22% of a core in minute 9 to about 39% in minute 12.
- **Cause.** Not shown. The likeliest is that this search leaves a group with too little spare capacity, and not the expiry itself.
- **Fix and test.** None. The failures depend on the machine's speed, and no deterministic test shows them.
