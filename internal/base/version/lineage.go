package version

// CatalogLineage makes the catalog record the issuer of each version. A group stores the issuers that it receives.
const CatalogLineage = Feature(Cluster5)
