# A cursor from the future stopped a gateway

After one `FEED.READ` with a well-formed cursor whose stamp was 2^64 − 1, every `GET` and `SET` of that gateway timed out until its restart. It needed only the read role.
A smaller stamp instead raised the stamps of all groups, with the gateway's write role, past the minute that the read role may add.

**Cause.** A stream passed its cursor to the process's stamp tracker, so that later writes follow what it has delivered. Until the groups pass it, that cursor is the caller's input.
Each request then carried it, and groups refuse a stamp that far ahead.

**Fix.** The tracker gets the watermark that the groups have reported, which no delivered event exceeds. A cursor that is ahead of its span is not refused,
because one from another span of the feed can be.

**Test.** `TestCursorFromTheFutureDoesNotRaiseTheStampOfTheProcess`.
