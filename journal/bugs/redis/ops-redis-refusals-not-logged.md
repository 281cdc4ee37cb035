# Refused Redis passwords and writes were not logged

- **Found by** a model that tested the operator's tools.
- **Symptom.** 200 wrong passwords, a `SET` with the read password and a `put` with `read.pem` left no line in any log.
- **Cause.** Those paths had no log call, and the gateway's call server discarded its log.
- **Fix.** The gateway logs refused passwords, commands, calls and relayed writes, and a storage node logs refused writes. Each
  line has the peer, and no key or password. Each kind appears at most once a second.
- **Test.** `TestRefusalsAreLogged`, `TestReadRoleCannotWrite` and `TestCredentialsAreCheckedInBothDirections`.
- **Cost.** None.
