# control-crash-loop-keeps-vote

A model that tested random restarts found it. A follower that had crashed several times within seconds kept its vote for 5 s after its last crash, so a restart of the other follower stopped the group.

**Cause.** The other follower reported it as heard, and noticed its end only through a connection that it had dialed. The restarted peer's own query made it stop dialing.

**Fix.** It dials until the peer has answered again.

**Test.** `TestFollowerThatCrashesRepeatedlyIsDemotedWithinASecond`, which fails without the fix. The original reproduction passes.

**Cost.** None known.
