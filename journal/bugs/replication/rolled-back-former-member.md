# rolled-back-former-member

A model found it in simulation, while it checked [unerased former members](unerased-former-member.md). The two voters of an old configuration both start from copies of
that time, although one has since been replaced. They elect a leader that lacks the later writes.

**Cause.** Each needs only the other's reply. The catalog erases the replaced directory at its first registration, but the election did not wait for that. It needed only
the cluster time, which any catalog node supplies sooner. So the two could elect a leader beside a healthy catalog.

**Fix, where the catalog answers.** A restarted storage replica that has the catalog's time, and no reply from a recovered peer, neither votes nor campaigns until its
registration is answered, or for a second.

**Test.** `TestRolledBackFormerMemberAsksTheCatalogBeforeItVotes` fails without the fix, with a running catalog and with one that starts at the same time.

**Cost.** A whole group's restart waits for one registration, or for a second if the catalog has the time but no leader. It takes no longer if the catalog is down.

## Where it does not answer: first judged unfixable

Let A and B be the voters at time T. In one history both stop at T, and restart while they reach nobody else. They must serve: a group restarts without the catalog, and two good
replicas of three serve. In the other history their disks are copied at T, the group continues and replaces A, and A and B start from the copies while they reach nobody else. Their
disks, clocks and messages are the same, so they serve there too. Only a wait for an outside witness without a timeout would differ, and that breaks the first promise at every
restart, to guard against two restored disks. `TestRolledBackFormerMemberFormsNoGroupWithARolledBackOne` is the expected failure. The catalog's own group has no such witness.

**Fixed since.** The demoted member is a witness too, and the wait is needed only if both voters have restarted, not at every restart:
see [Old copies of a replaced member](../../design/old-copies.md). That test passes.
