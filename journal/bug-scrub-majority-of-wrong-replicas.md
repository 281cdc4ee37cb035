# A diverged replica serves until the scrub reaches it, and two wrong replicas outvote a correct one

- **Found by** a model that reviewed the scrub's design. Only a test that changes replicas outside the log has shown it.
- **Cause.** A replica diverges only through a defect or damaged memory: its checksums are valid, and it has no sign of being wrong.
- **Status.** Open, because no fix exists within the fault model, in which no process lies.
  - Two replicas with the same wrong record and a correct third are indistinguishable from two correct ones and a wrong third. The
    log that could decide has been truncated. Never erasing would let the one wrong replica of the common case serve for ever.
  - To serve no wrong answer before a comparison, each read and each write's result would have to be compared between
    replicas. That is Byzantine replication, and it still fails if a defect acts alike on two of them.
- **Related fixes.** A pass now [ends under ascending writes](bug-store-scrub-stalls-at-ascending-keys.md), so the window is bounded.
- **Test.** `TestTwoReplicasWithTheSameWrongDataOutvoteTheThird`, marked as expected to fail.
