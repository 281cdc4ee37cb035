package version

// RecordedPlaceholders makes the catalog record that a restore stores placeholders before it stores keys.
const RecordedPlaceholders = Feature(Cluster4)
