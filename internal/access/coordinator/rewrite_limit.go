package coordinator

import "errors"

// IsRewriteTooLarge reports whether err refuses a transaction for wire.MaxRewrittenSize. Nothing has then changed.
func IsRewriteTooLarge(err error) bool { return errors.Is(err, errRewriteTooLarge) }
