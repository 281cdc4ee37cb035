//go:build !linux

package durable

import "syscall"

var damageErrors = []syscall.Errno{syscall.EIO, syscall.EBADMSG}
