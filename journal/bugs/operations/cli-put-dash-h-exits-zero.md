# `put KEY -h` exited with 0 and stored nothing

- **Found by** a model that tested the operator's tools.
- **Symptom.** A script that stored a value beginning with `-h` saw success.
- **Cause.** A help flag anywhere printed the help, which counts as success.
- **Fix.** A command that takes keys fails after its help if it had any other argument, and names `--`.
- **Test.** `TestKeyOrValueThatLooksLikeTheHelpFlagFails`.
- **Cost.** `put KEY VALUE --help` now exits with 1.
