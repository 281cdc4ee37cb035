# A test of two releases required that a script of 0.2.0 does not starve

`TestPreviousReleaseSharesHotKeysWithThisOne` failed in one run of `.ci/run`, while the hypervisor took 30% of the processors: `ERR not applied: timed out`.
Three runs alone passed. One with `-race` and freezes of up to 2 s on busy cores failed in the same way.

**Cause.** Forty buyers ran transactions on two keys without an end, beside scripts on those keys in a gateway of 0.2.0. Each load and each commit of such a script
waits in the keys' lock queues, and then finds changed revisions. So it takes many times the latency of a transaction, which on that host exceeded its timeout of 30 s.
That is a bug of a released build, which no change here can fix.

**Fix.** The buyers wait for a script once 200 sales have passed it. Each script still competes with loans, every order must still succeed, and all checks of the totals
remain. The other option was to accept `not applied`, with which all scripts could have failed unnoticed.

**Release 0.3.0 did the same:** 6 to 10 of 30 scripts on two groups timed out beside `MULTI`s on their keys. That reproduction now fails none of 30 (measured on real processes); which change ended it was not isolated.
`TestScriptsOnTwoCountersDoNotStarveBesideTransactions` has buyers that never wait for a script.
