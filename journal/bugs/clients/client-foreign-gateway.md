# A client wrote to another cluster's gateway

A model that tested the Go client found it. With the `Endpoints` of one cluster and the `Gateway` of another, about half
of the acknowledged puts went to the second.

**Cause.** The client dialed both together, and the faster handshake chose the cluster. A gateway that had no cluster
yet was accepted too.

**Fix.** A client with `Endpoints` dials no gateway until one of them has named its cluster. Every handshake with a
gateway without a cluster fails, and is repeated later.

**Tests.** `TestEndpointsDefineTheClusterEvenIfAGatewayAnswersFirst`.

**Cost.** A new client with `Endpoints` and `Gateway` needs one handshake with a catalog node first, so it waits while
all of them are down.
