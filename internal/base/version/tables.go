package version

// TableImports lets a log entry have attachments, and an import add those as tables, below a level that Pebble knows.
const TableImports = Feature(Cluster5)
