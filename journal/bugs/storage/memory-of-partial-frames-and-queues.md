# Partial frames and the relay's queue were outside every budget

A model that read the code found both. Neither was observed in a running cluster.

**Cause.** Each of 12,000 clients could leave a frame of up to 256 KiB incomplete in a listener's memory. A relay client
removed expired calls only from the front of its queue, so one long deadline kept an entry for every later call.

**Fix.** Once such frames hold 20 MiB, every frame of over 4 KiB needs a reservation in the budget of large frames. The
queue is compacted once most of its entries have ended.

**Tests.** `TestIncompleteSmallFramesShareABudget`, `TestExpiredCallsLeaveTheQueueBehindALongDeadline`.

**Cost.** Beyond those 20 MiB, frames of medium size may wait.
