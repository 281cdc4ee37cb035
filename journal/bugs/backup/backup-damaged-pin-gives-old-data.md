# A damaged pin gave a backup old values

- **Found by** a model that tested backups.
- **Symptom.** After one flipped bit in the manifest of a follower's pin, a backup succeeded, and 128 of 200 overwritten
  keys had their previous values.
- **Cause.** Pebble takes a damaged last record of its manifest for a torn write, and opens the previous version.
  Nothing compared the pin with its marker.
- **Fix.** A pin has an empty file whose name is the hash of the store's metadata at the marker, which includes the log
  position. A pin that opens with other metadata is refused, and the command reads the other follower.
- **Test.** `TestDamagedPinManifestIsRefused`.
- **Cost.** One more file and sync for each pin.
- **Since.** The original reproduction, with 6,000 padded values, finds no follower that has its pin open. With 60,000 random values it does. The backup then continued after the
  flipped bit, and its restore had all 2,000 overwrites (measured).
