# An import did not fence an earlier run at the same path

- **Found by** a model that tested the operator's tools.
- **Symptom.** The input's directory was replaced between two runs. Late puts of the first then overwrote keys of the second.
- **Cause.** The job was a hash of the directory's device and inode.
- **Fix.** It is a hash of the host and the absolute path, as the manual states.
- **Test.** `TestImportKeepsItsJobInAReplacedDirectory`.
- **Cost.** Two paths of one directory are two jobs once the progress file is removed. While it exists, it holds the job.
