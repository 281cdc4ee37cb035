# A gateway's shutdown left its fan-in hub open

- **Found by** a model that read the gateway's code.
- **Symptom.** After `Server.Shutdown`, the hub kept its timer and its connections to other gateways. The program exits then, so only tests were affected.
- **Cause.** Nothing called `Hub.Close`.
- **Fix.** The shutdown waits until its engines have closed, and then closes the hub.
- **Test.** `TestShutdownClosesEveryExecutor`.
- **Cost.** None.
