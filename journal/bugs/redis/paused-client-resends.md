# A client that paused for 90 s applied its pipeline twice

- **Found by** a model that [audited the stated limits](../../design/limits-and-bugs-of-answers.md).
- **Symptom.** redis-py 7.4 with its defaults wrote one `INCR` and 40 `GET`s of 1 MB, and paused for 100 s before it read. On real processes the `INCR` applied twice, and once on Valkey. With the fix it applied once. Each was run once.
- **Cause.** The gateway closed a connection with [unread replies](clients-unread-replies-hold-memory.md) after 90 s of silence, although nobody needed its memory. The library resends after a close.
- **Fix.** Unless memory is short, such a connection has the idle timeout, like every other silent one.
- **Rejected on paper.** An abort. Its line cannot overtake the blocked replies.
- **Test.** `TestUnreadRepliesOfAWriteCauseNoCloseBeforeTheIdleTimeout` fails without the fix. `TestBlockedWriteEndsOnEveryConnection` now expects the idle timeout.
- **Cost.** Such a connection keeps its slot, and memory that nobody lacks, for an hour instead of 90 s.
- **What stays.** `--memory-mib`, `--max-connections` and `--idle-timeout` are bounds, at which the gateway closes a silent connection. Valkey by default buffers any output, and refuses the new connection instead.
