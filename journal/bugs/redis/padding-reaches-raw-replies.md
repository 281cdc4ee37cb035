# A raw reply of go-redis contains the padding that measures its link

This bug is open, as `padding-reaches-raw-replies`.

- **Found by** a model tester of [that padding](late-reply-causes-resend.md), on real processes.
- **Symptom.** A pipeline had an `INCR`, 1 s of scripts, and a `RawCmd` with an `MGET` of 140 KB and twice 1 MiB. Two of three replies had about 82 KB of RESP3 attributes within their arrays. The values were right.
- **Cause.** A large array is written in parts, and padding may precede each. `RawCmd` copies the attributes between elements.
- **Test.** `TestRawReplyOfGoRedisHasNoPadding` is expected to fail.

| Option, none built | Why not |
| --- | --- |
| Pad only between replies | A late element of an array that began early then has no measurement, so its pipeline can apply twice, which is worse |
| Measure before each array that is written in parts | It pads prompt replies too, and the output does not record where a reply ends |
