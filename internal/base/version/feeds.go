package version

// Stamps gives each log entry, write intent and commit record a stamp, which requests and responses carry.
const Stamps = Feature(Cluster4)
