# The command cert accepts a UTF-16 password file, after which no password of that role works

- **Found by** a model tester who tried the bug reports of similar systems, on real processes.
- **Trigger.** A role's password file is saved as UTF-16, and `cert` runs.
- **Symptom.** It succeeds, and both the new and the old password get `WRONGPASS`. Save the file as UTF-8, and repeat the command.
- **Cause.** `loadOrCreatePassword` checks only the length, and hashes the raw bytes. `SelectPassword` has the missing check.
- **Status.** Open. A possible fix: validate both kinds of file with one function.
- **Test.** `TestCreateRefusesAUTF16Password`, marked as expected to fail.
