package version

// RecordedPlaceholders makes the catalog record that a restore stores placeholders before it stores keys.
const RecordedPlaceholders = Feature(Cluster4)

// BackupParts lets a command ask nodes to write, verify and load the files of a backup, and to load an import's records
// as tables.
const BackupParts = Feature(Cluster5)
