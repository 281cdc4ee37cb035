package version

const (
	// Archives lets a feed have idempotency records, an event state its lead, a delete have a fencing token, and a
	// restore exclude other writers. The catalog records the progress of archives and standbys.
	Archives = Feature(Cluster5)
	// LoansInFeeds lets a group lend a key that is in a feed, and gives an overtaken write an event instead of a gap.
	LoansInFeeds = Feature(Cluster5)
	// EarlyChunks lets a replica store the chunks of feeds before the checkpoint that has their entries.
	EarlyChunks = Feature(Cluster5)
)
