# `cert` accepted a password file in UTF-16, and locked the role out

- **Found by** a model tester who tried the reports of other projects, on real processes.
- **Symptom.** After `write.password` had been saved as UTF-16, `cert` succeeded, and both the new and the old password got `WRONGPASS`.
- **Cause.** The roles' files had only a check of the length. That of the encoding was in `user add` alone.
- **Fix.** One function reads both kinds of file. It also refuses several lines and control characters.
- **Rejected.** One limit of the size too: a role's password of over 512 bytes has always worked with Redis clients.
- **Test.** `TestCreateRefusesAUTF16Password`.
- **Cost.** None.
