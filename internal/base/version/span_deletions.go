package version

// SpanDeletions permits the operation that removes the keys of a span.
const SpanDeletions = Feature(Cluster5)
