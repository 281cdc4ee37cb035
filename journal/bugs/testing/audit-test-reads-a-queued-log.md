# A test read the audit log before it was written

Found by a model that ran the tests with real processes under disk stalls of up to 4 s. `TestSecureClusterRefusesUnauthorizedRequests` failed in its one run: no log had `refused a call`.

**Cause.** A process queues its log while the output is blocked, so that it keeps answering. The refused calls need no disk, and the test read the files in the same stall. Lines of that time appeared after it.

**Fix.** The test waits for each line. It searches the logs for passwords only then. It passed 12 of 12 runs under those stalls.
