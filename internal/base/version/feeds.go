package version

// Stamps gives each log entry, write intent and commit record a stamp, which requests and responses carry.
const Stamps = Feature(Cluster4)

// Feeds adds the feeds to the settings, and makes each group keep the history of its moves.
const Feeds = Feature(Cluster4)

// MergedWrites gives an event to each of the transactions that a gateway or a leader merges into one commit.
const MergedWrites = Feature(Cluster5)

// ExpiredPuts makes the event of a put a put, also if its expiry has passed when it commits.
const ExpiredPuts = Feature(Cluster5)

// RemovedFeeds makes the catalog keep the prefixes of removed feeds.
const RemovedFeeds = Feature(Cluster5)
