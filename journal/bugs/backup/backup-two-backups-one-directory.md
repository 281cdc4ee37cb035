# Two backups into one directory both reported success

- **Found by** a model that tested backups.
- **Symptom.** The result could not be restored: its files did not match its manifest.
- **Cause.** The command checked that the directory was empty, but wrote nothing until it had copied 16 MiB.
- **Fix.** It creates `backup.lock` exclusively, checks again that nothing else is there, and removes the file at the
  end.
- **Test.** `TestDirectoryHasOneWriter`.
- **Cost.** A killed backup leaves the file, so its directory must be removed even if it holds no data.
