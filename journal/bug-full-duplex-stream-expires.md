# A saturated full-duplex stream of go-redis expires on a healthy cluster

- **Found by** a model that checked [another fix](bug-backlog-restarts-within-pipeline.md). The build before that fix has it too.
- **Symptom.** With `FullDuplex` in go-redis 9.24 and 20,000 concurrent callers, 0.4 to 1.2% of the commands got `ERR not applied: timed out`. With 3,000 callers, none did.
- **Cause**, from the code. No read empties the socket between two commands for 4 s, so the stream counts as one pipeline.
- **Open.** `TestSaturatedFullDuplexStreamDoesNotExpire` is expected to fail. No fix was tried. The gateway does not know the client's mode, and without the limit a long pipeline would apply twice.
