# A client sends its password to a server with a revoked certificate

- **Found by** a model that [audited the limits of access control](../../design/limits-and-bugs-of-access.md). The manual stated it as a limit.
- **Symptom.** A Go client has used a gateway since a revocation. A listener with the revoked certificate takes that gateway's address, and receives the client's password.
- **Cause.** Only nodes and gateways have the revoked certificates. They refuse one also when they dial.
- **Fix.** Open. Servers could send the list to Go clients. That protects neither a client's first connection nor any Redis client, so only
  [a new authority](../../../docs/operate/security.md#renew-and-revoke) ends the use of a leaked server's key.
- **Tried, not kept.** The revoked serial numbers in the listener's hello, which a Go client checks before it sends its password. That passed the test. With the revocation after the client's connection,
  which is the usual order, the revoked server still received the password (real processes). Released peers also refuse a hello of over 1 KiB, which is about 24 serial numbers. So the list needs a new message that servers push.
- **Rejected.** A proof of the password instead of the password: a revoked server can claim to be release 0.3.0, which needs the password, and could still give wrong answers.
- **Test.** `TestClientSendsNoPasswordToARevokedServer` is expected to fail.
