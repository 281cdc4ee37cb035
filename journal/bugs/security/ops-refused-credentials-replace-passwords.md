# A refused credentials file replaced the passwords

- **Found by** a model that tested operations and security.
- **Symptom.** After another cluster's `node.pem` was copied over `gateway.pem`, the gateway kept its certificate but accepted that cluster's passwords. A truncated file removed all passwords.
- **Cause.** The certificate and the hashes had separate watchers, and only one validated the file. Two further checks ran only at the start. `--passwords` without `--credentials` was ignored.
- **Fix.** One watcher parses both files with one function, for a start and a reload. It also refuses an incomplete PEM block and a partial set of hashes. `--passwords` alone is an error. `cert` now syncs `ca.crt` and the directory, which no test shows.
- **Test.** `TestRefusedFileChangesNoPasswordAndNoCertificate`, `TestPasswordsWithoutCredentialsAreRefused`.
- **Cost.** A valid change of the `--passwords` file waits while the credentials file is invalid.
