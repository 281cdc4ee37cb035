# A restarted leader created a pin of a finished backup

- **Found by** a model that tested backups.
- **Symptom.** The pin stayed for its lease of ten minutes.
- **Cause.** A replica that replays a marker no longer knows that it proposed it, and the released IDs were only in
  memory.
- **Fix.** The store writes its last 64 released IDs to a file.
- **Test.** `TestReplayedMarkerDoesNotRecreateAReleasedPin`.
- **Cost.** One small write for each release. A replica that is down at the release, or joins later and replays
  the marker, still keeps a pin until the lease
  ends.
