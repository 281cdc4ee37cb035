package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/hollowbrook/hollowbrook/client"
)

// deleteBatchSize bounds the deletes in flight, so that they stay below a group's admission limit.
const deleteBatchSize = 1024

// deletePrefix removes the keys that a scan of prefix finds. After an error, a repeat continues.
func (d *dataCommand) deletePrefix(ctx context.Context, store *client.Client, prefix []byte) error {
	if len(prefix) == 0 {
		return errors.New("the prefix is empty, which would remove every key")
	}
	deletedCount := 0
	var pending []*client.Future
	waitForPending := func() (firstError error) {
		for _, future := range pending {
			result, err := future.Wait()
			if firstError == nil {
				firstError = err
			}
			if result.Found {
				deletedCount++
			}
		}
		pending = pending[:0]
		return firstError
	}
	for entry, err := range store.ScanPrefix(ctx, string(prefix), client.KeysOnly()) {
		if err == nil && len(pending) == deleteBatchSize {
			err = waitForPending()
		}
		if err != nil {
			err = errors.Join(err, waitForPending())
			return fmt.Errorf("after %d deleted keys: %w", deletedCount, err)
		}
		pending = append(pending, store.DeleteAsync(ctx, entry.Key))
	}
	if err := waitForPending(); err != nil {
		return fmt.Errorf("after %d deleted keys: %w", deletedCount, err)
	}
	return printResult(d.Command, map[string]int{"deleted": deletedCount}, func(output io.Writer) {
		fmt.Fprintf(output, "deleted %d keys\n", deletedCount)
	})
}
