# The cost of a TLS handshake

## Problem

On 200 groups, the leader of an overloaded stock spent 18% of its time on handshakes: gateways, resolvers and detours connect to a new or silent leader just when it is busiest.

A listener's handshake took 0.8 ms (measured on a shared machine): 33% for the key exchange, 27% for the peer's chain, 15% for the two handshake signatures, and 10% for system calls.
The chain costs two signatures, because a peer also presents its authority. A cluster has only a few distinct certificates.

## Options

| Option | Result |
| --- | --- |
| **Remember the verified chains, with their validity, until the next reload** | Chosen. Both ends of a connection took 1.33, 1.48 and 1.49 ms instead of 1.55, 1.80 and 1.78 (measured, alternating, one core of a shared machine) |
| Session tickets | They would save only the two signatures, and only for a peer that has connected before. Not built |
| A key exchange without ML-KEM | About 15%, for a weaker secrecy. Not built |
| A limit on the rate of new detours | Many clients that are cut off together need theirs at once. Not built |

Roles and revocations are still checked at each handshake. The tests are `TestChainIsVerifiedOnceWhileItIsValid` and `TestReloadForgetsTheVerifiedChains`.
