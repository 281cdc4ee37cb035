# redis.asyncio resent a pipeline that the gateway read too slowly

## Problem

redis-py 8 has a timeout of 5 s for a write. Its synchronous client writes a pipeline in parts of about 6 KB, so the gateway read a slow pipeline at 1 MiB/s.
Its asyncio client has the same handshake, but its timeout covers the whole pipeline.

Measured with 7.4 and the defaults of 8, one run each on a busy host: 200,000 `EVAL`s on distinct keys, 16 MB, applied eight times in 45 s, and once on Valkey.
200,000 `SET`s of 1,000 bytes applied seven times, and the call succeeded.

## Options

| Option | Outcome |
| --- | --- |
| The time limit of go-redis | Rejected on paper. It would fail each synchronous pipeline that takes over 4 s, and those work |
| Read 64 MiB at once, instead of at 1 MiB/s | Rejected on paper. A larger synchronous pipeline would then block behind slow commands |
| **Both: 64 MiB at once from one second on, and then 1 MiB/s up to 128 MiB** | Chosen. The first leaves more of the budget free than the second, so that it cannot starve that |

Afterwards, 200,000 `EVAL`s on distinct keys of one group, 55,000 `SET`s of 1,000 bytes and 500,000 of 100 bytes each applied once (one run each). Other libraries pay one
test for each wait.

The first version took a gateway with `--memory-mib 512` to 490 MiB with one pipeline of 240 MB, and to 513 MiB with three (measured, one run). The budget
counted only the unread part of a buffer that doubled. It now counts the whole array, which grows by at most 32 MiB, and the same runs peak at 449 and 490 MiB.

## What remained

Such resends are [now refused](slow-pipeline-applies-again.md).

A pipeline that exceeds 64 MiB plus the work of 5 s is still resent, and so is a smaller one while others occupy half of the gateway's memory. Two other
libraries with one timeout for a pipeline have such a size (measured on the same host; Valkey applied each once):

| Library | Pipeline | Applied |
| --- | --- | --- |
| go-redis 9.24 | 300,000 `SET`s of 1,000 bytes | Twice. The gateway runs 60 MB/s, and refuses 450 MB/s at best |
| go-redis 8 | 100,000 `SET`s of 1,000 bytes; 10,000 `EVAL`s that each read a new key outside `KEYS`; 2,500 × (`WATCH`, `MULTI`, `INCR`, `EXEC`); 5,000 × (`INCR`, `SCAN`) | Four times |
| go-redis 8 | 10,000 `EVAL`s on distinct keys of three groups; 5,000 × (`MSET`, `GET`) on such keys | Once, but in 2 of its 3 s |
