# The revocation of a certificate also refused that of another authority with the same serial number

- **Found by** a model tester of access control, from reading the code. It was not run on real processes.
- **Symptom.** Authorities that count their serial numbers issue the same ones. With two of them, `cert revoke FILE` locked another holder out, or was refused because a server used the number.
- **Cause.** The table had only the number.
- **Fix.** A number of fewer than 56 bits has a hash of its issuer appended, from cluster version 5. A revocation without one still applies to all authorities.
- **Options.** Appending it always would make gateways of release 0.3.0 ignore every new revocation. The numbers of `hollowbrook cert` are random, and need none.
- **Cost.** Such a gateway ignores a revocation with an issuer, so the command names it.
- **Test.** `TestRevocationOfACertificateSparesAnotherAuthority`.
