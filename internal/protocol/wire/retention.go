package wire

import "time"

// The default and the bounds of the idempotency retention. Stores apply and validate log entries with these
// values, so they are part of the stored format.
const (
	DefaultIdempotencyRetention = 10 * time.Minute
	MinIdempotencyRetention     = time.Second
	MaxIdempotencyRetention     = 30 * 24 * time.Hour
)
