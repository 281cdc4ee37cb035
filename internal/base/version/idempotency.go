package version

const (
	// FirstAttemptTime lets an idempotent write state the absolute time of its first attempt. A group refuses it once
	// it has forgotten a record with such a time, or a later one.
	FirstAttemptTime = Feature(Cluster4)
	// FencedIdempotentWrites lets a write have both a fencing token and an idempotency key.
	FencedIdempotentWrites = Feature(Cluster5)
	// RecordRenewal lets wire.NewRecordRenewal restart the retention of an idempotency record.
	RecordRenewal = Feature(Cluster4)
	// RestoredHorizon lets a restore tell the groups up to which first attempt time its source has forgotten records.
	RestoredHorizon = Feature(Cluster5)
)
