# A slow closed loop keeps failing after one overload

- **Found by** a model that measured [flow control](../../design/client-flow-control.md).
- **Symptom.** After one call had failed, a client whose calls each wait for over half of their timeout kept failing
  its oldest, although all would succeed in order. Nothing was lost: the outcome was `ErrNotApplied`.
- **Cause.** The failure makes the backlog LIFO, which then causes the next failure. Under LIFO, the client sees the same
  backlog, successes and failures in an open-loop overload.
- **Fix.** Only FIFO tells the two apart. A LIFO period ends after eight timeouts, and only the failure of a call that
  began after that starts the next.
- **Rejected.** Returning to FIFO whenever the backlog fits one timeout would make every call slow for half of the time in an
  overload of under twice the capacity.
- **Test.** `TestClosedLoopRecoversFromOneFailure`, of which three cases fail without the fix, and
  `TestMostSuccessesOfALastingOverloadAreFast`.
- **Cost.** During 30 timeouts at twice the capacity, 15% of the successes take over a quarter of the timeout, instead
  of 4%. No more calls fail (simulated).
