# A backup's pin made writes fail before it was dropped

- **Found by** a model that tested backups.
- **Symptom.** 40 to 184 writes were refused for lack of disk space, on a leader that had a pin.
- **Cause.** Pins were dropped at the threshold at which writes are refused, and up to half a second later.
- **Fix.** A pin is dropped one base reserve earlier. If less than twice that was writable when it was made, the margin
  is half of that space, so that a nearly full disk can still be backed up.
- **Test.** `TestPinIsDroppedBeforeWritesAreRefused`.
- **Cost.** A backup fails somewhat earlier. Writes that use the whole margin within half a second can still be refused.
