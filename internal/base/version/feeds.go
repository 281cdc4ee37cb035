package version

// Stamps gives each log entry, write intent and commit record a stamp, which requests and responses carry.
const Stamps = Feature(Cluster4)

// Feeds adds the feeds to the settings, and makes each group keep the history of its moves.
const Feeds = Feature(Cluster4)
