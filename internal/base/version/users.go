package version

// NamedUsers lets the catalog store users and revoked certificates, which every node then enforces.
const NamedUsers = Feature(Cluster4)

// StatedUsers lets a gateway's request state the versions of its users, and a leader refuse it for them.
const StatedUsers = Feature(Cluster5)

// RevokedIssuers lets a revocation name the issuer of its serial number.
const RevokedIssuers = Feature(Cluster5)
