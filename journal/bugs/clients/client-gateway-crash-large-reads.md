# A gateway panicked when a node closed during large reads

A model that tested the Go client found it. With 48 readers of 1 MiB values, the restart of a leader ended the gateway
with a nil dereference.

**Cause.** `fanin` reports the end of a channel without a connection. The engine's inbox paused the connection of every
event once it held 4 MiB of responses.

**Fix.** Only a frame pauses its connection. `ReplicaDialer` states that the connection of a close may be nil.

**Tests.** `TestCloseWithoutAConnectionBehindLargeResponses`.

**Cost.** None.
