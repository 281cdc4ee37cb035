package version

// NamedUsers lets the catalog store users and revoked certificates, which every node then enforces.
const NamedUsers = Feature(Cluster4)
