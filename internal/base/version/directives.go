package version

// FetchedDirectives lets the catalog omit the routes of a large directive, which every group can then fetch.
const FetchedDirectives = Feature(Cluster5)
