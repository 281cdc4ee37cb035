# `TestSlowPipelineAppliesOnce` got "overloaded" because closed connections failed open ones

- **Found by** CI, and a model that searched for intermittent tests.
- **Symptom.** An `INCR` with a timeout of 60 s got `ERR not applied: overloaded`. Beside twelve half-closed pipelines, 12 to 41 of 3,800 `INCR`s of open connections did.
- **Cause.** It was the product. A departed caller's call fails after 50 ms, and the backlog took that for a client's timeout, and turned to LIFO.
  - A half-closed pipeline keeps submitting, so LIFO kept returning, with the oldest open callers at the bottom.
  - A period of LIFO ends after eight such timeouts, 400 ms, and then failed every stacked call, whatever its deadline. That explains the failure long before 60 s; the test's own run was not traced.
- **Fix,** in `dispatch/backlog.go`:
  - A caller that had departed before its call starts no LIFO, and is never stacked. The combiner had the same mistake.
  - A stacked caller that outlasts the failing ones, and has a much longer timeout, takes turns. The end of a period spares it too.
- **A wrong guess.** The first rule and the sparing alone still failed 551 calls in the new test. A departed call that stayed at the bottom failed late, its wait passed for the clients' timeout, and the next period was longer. Such calls now fail as they reach that wait.
- **Cost.** None in the simulated overloads of `backlog_test.go`.
- **Tests.** `TestDepartedCallersFailNoCallerThatWaits` and `TestCallerThatDepartedEarlierReordersNoOthers`.
