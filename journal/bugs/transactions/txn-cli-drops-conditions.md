# `hollowbrook transaction` applied malformed files with another meaning

- **Found by** a model that tested transactions.
- **Symptom.** A null condition was dropped, a repeated or upper-case name replaced an earlier one, and an unpaired surrogate named another key.
- **Cause.** These are the defaults of `encoding/json`.
- **Fix.** A second pass with `jsontext` refuses all four.
- **Test.** `TestMalformedTransactionFilesAreRefused`.
- **Cost.** A file must omit an unused field instead of setting it to null.
