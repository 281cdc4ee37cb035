# A client sends its password to a server with a revoked certificate

- **Found by** a model that [audited the limits of access control](../../design/limits-and-bugs-of-access.md). The manual stated it as a limit.
- **Symptom.** A Go client has used a gateway since a revocation. A listener with the revoked certificate takes that gateway's address, and receives the client's password.
- **Cause.** Only nodes and gateways have the revoked certificates. They refuse one also when they dial.
- **Fix.** Open, and none was built. Servers could send the list to Go clients. That protects neither a client's first connection nor any Redis client, so only
  [a new authority](../../../docs/operate/security.md#renew-and-revoke) ends the use of a leaked server's key.
- **Test.** `TestClientSendsNoPasswordToARevokedServer` is expected to fail.
