package version

// TableImports lets a log entry have attachments, and an import add those as tables, below a level that Pebble knows.
const TableImports = Feature(Cluster5)

// TableSnapshots lets a snapshot have table files instead of records, and a follower send it.
const TableSnapshots = Feature(Cluster5)
