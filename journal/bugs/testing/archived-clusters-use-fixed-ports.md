# archived-clusters-use-fixed-ports

`TestVersion1` and `TestDataOfVersion010Opens` failed in three of eight runs on machines whose ephemeral ports start at 16384 ([release-run.md](../../measurements/release-run.md)).

**Cause.** They started archived clusters on the archives' ports, which an outgoing connection or another run could hold.

**Fix.** They take ports from the registry of local clusters, which avoids the ephemeral range. All addresses of a cluster may change at once, so
the archives stay as they are. The lock that serialized runs of `TestVersion1` is gone.

**Cost.** Each start waits 3 s for the old addresses to fall silent.
