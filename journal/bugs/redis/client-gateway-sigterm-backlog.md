# A gateway's SIGTERM failed a client's backlog

A model that tested the Go client found it. Over a third of 400,000 puts failed as overloaded.

**Cause.** The client passed its whole queue to its own engine at once, and took each refusal by that engine's inbox as
final.

**Fix.** A refused call stays queued, and is offered again after 20 ms.

**Tests.** `TestBacklogSurvivesTheChangeToTheDirectPath`.

**Cost.** None.
