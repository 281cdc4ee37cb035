package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

// tryLock takes the lock of file in mode, LOCK_SH or LOCK_EX, unless a conflicting one is held. A child
// that inherits file keeps the lock after its parent has closed it.
func tryLock(file *os.File, mode int) (isLocked bool, err error) {
	err = syscall.Flock(int(file.Fd()), mode|syscall.LOCK_NB)
	if err != nil && !errors.Is(err, syscall.EWOULDBLOCK) {
		return false, fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	return err == nil, nil
}

// releaseLock unlocks and closes file. Close alone would leave the lock with a child that is forked
// meanwhile, until its exec.
func releaseLock(file *os.File) error {
	return errors.Join(syscall.Flock(int(file.Fd()), syscall.LOCK_UN), file.Close())
}

// WaitForLock waits for the exclusive lock of file. Either an error or unlock closes file.
func WaitForLock(ctx context.Context, file *os.File) (unlock func(), err error) {
	for ; ; time.Sleep(pollInterval) {
		isLocked, err := tryLock(file, syscall.LOCK_EX)
		if isLocked {
			return func() { _ = releaseLock(file) }, nil
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
}
