package durable

import (
	"errors"
	"syscall"
)

// IsOutOfSpace reports whether err means that the disk or the user's quota is full.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
