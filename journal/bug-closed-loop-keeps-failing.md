# A slow closed loop keeps failing after one overload

- **Found by** a model that measured [flow control](client-flow-control.md).
- **Symptom.** After one call has failed, a client whose calls each wait for over half of their timeout keeps failing
  its oldest, although all would succeed in order. Nothing is lost: the outcome is `ErrNotApplied`.
- **Cause.** The failure makes the backlog LIFO, which then causes the next failure. The client cannot tell that from an
  open-loop overload.
- **Fix.** Open, and not tried. Returning to FIFO whenever the backlog fits one timeout would end it, but would make
  every call slow for half of the time in an overload of under twice the capacity.
- **Test.** `TestClosedLoopRecoversFromOneFailure`, which is expected to fail.
- **Cost.** None.
