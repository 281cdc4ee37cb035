# Two runs of the tests took the same port

- **Found by** a run of `.ci/run` beside other runs of the tests.
- **Symptom.** `TestGatewayStartsWithoutCatalogLeaderAmongStorageNodesOfThePreviousRelease` timed out once. Its gateway had been down for three seconds, and could not bind its relay port again.
- **Cause** (inferred; the holder of the port was not seen). The registry of ports was in `TMPDIR`, which `.ci/run` changes. So the other runs had another registry, and found that port free.
  It was the first one after the cluster's bound ports, which is where a search that begins among them ends.
- **Fix.** The registry is in `/tmp`, unless that is not writable.
- **Test.** `TestRegistryDoesNotDependOnTMPDIR`.
- **Cost.** Stopped clusters that an earlier build has registered under another `TMPDIR` no longer reserve their ports.
