# A client that paused for 90 s applied its pipeline twice

- **Found by** a model that [audited the stated limits](../../design/limits-and-bugs-of-answers.md).
- **Symptom.** redis-py 7.4 with its defaults wrote one `INCR` and 40 `GET`s of 1 MB, and paused for 100 s before it read. On real processes the `INCR` applied twice, and once on Valkey. With the fix it applied once. Each was run once.
- **Cause.** The gateway closed a connection with [unread replies](clients-unread-replies-hold-memory.md) after 90 s of silence, although nobody needed its memory. The library resends after a close.
- **Fix.** Unless memory is short, such a connection has the idle timeout, like every other silent one.
- **Rejected on paper.** An abort. Its line cannot overtake the blocked replies.
- **Test.** `TestUnreadRepliesOfAWriteCauseNoCloseBeforeTheIdleTimeout` fails without the fix. `TestBlockedWriteEndsOnEveryConnection` now expects the idle timeout.
- **Cost.** Such a connection keeps its slot and its memory for an hour instead of 90 s. Memory is short only from 3/4 of the budget on, so a reply of over 1/8 of it can be refused for that long.
  With `--memory-mib 128`, two paused writers held 42 MB, and an `MGET` of 35 MiB still failed after 128 s; the earlier build had served it by then. Twenty of them filled `--max-connections 20` for as long. A shutdown took 7 s (measured, one run each).
  A close at such a refusal was rejected on paper: it trades a command that is not applied for one that applies twice.
- **What stays.** `--memory-mib` and `--idle-timeout` are bounds, at which the gateway closes a silent connection. At `--max-connections` it closes only one without unread replies. Valkey by default buffers any output, and refuses the new connection instead.
