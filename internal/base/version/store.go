package version

// The features of release 0.2.0 that change what a storage group's log entry does. No group serves without them, but
// a replica applies the entries from before its log's version 3 without them.
const (
	// LazySessions: only an operation that needs its session opens it, and only if the table has the capacity.
	LazySessions = Feature(Cluster3)
	// SessionAgeCheck: an idempotent write needs a session that is newer than the group's forgotten records.
	SessionAgeCheck = Feature(Cluster3)
	// RepeatsPassLocks: a write that its idempotency record answers waits for no lock.
	RepeatsPassLocks = Feature(Cluster3)
	// IdempotencyExtensions: records outlive their expiry across a step of the log time and during a move.
	IdempotencyExtensions = Feature(Cluster3)
	// RestoredRecords: a restore stores placeholders, and accounts for its records' writes in one earlier entry.
	RestoredRecords = Feature(Cluster3)
	// FencingTokens: a put may have a fencing token.
	FencingTokens = Feature(Cluster3)
	// MovedSettings: a release record has the source's settings, and a group without routes knows that it has no records.
	MovedSettings = Feature(Cluster3)
	// CompactOwnership: a checkpoint has the compact encoding of the ownership state.
	CompactOwnership = Feature(Cluster3)
	// Watches: a watch gives an absent key a revision, and passes shared locks.
	Watches = Feature(Cluster3)
	// TransactionTimeBounds: all steps of a transaction run at one instant.
	TransactionTimeBounds = Feature(Cluster3)
	// TransactionSizeResults: results report the size of rewritten values, and an idempotency record keeps a refusal for
	// size.
	TransactionSizeResults = Feature(Cluster3)
	// FailedStepRevisions: the revisions that a failed transaction has reported are not used again.
	FailedStepRevisions = Feature(Cluster3)
	// CommitIsNoRepeat: the attempt that has committed is not answered as a repeat of itself.
	CommitIsNoRepeat = Feature(Cluster3)
	// BulkTransactions: prepares honor their bulk size.
	BulkTransactions = Feature(Cluster3)
	// ResolveTimes: an intent has the resolve time of its prepare.
	ResolveTimes = Feature(Cluster3)
	// ReadRoleIntents: the intents of the read role have their own quota, and only they yield to its finishes.
	ReadRoleIntents = Feature(Cluster3)
	// RetainedAborts: the floor replaces no recently aborted transaction ID.
	RetainedAborts = Feature(Cluster3)
	// TransactionImports: intents and commit records that exceed a release record move in their own entries.
	TransactionImports = Feature(Cluster3)
)
