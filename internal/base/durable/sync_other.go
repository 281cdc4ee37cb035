//go:build !linux || !(amd64 || arm64)

package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// WriteAndSync writes data at offset, and returns once the file's data is durable.
func WriteAndSync(file vfs.File, data []byte, offset int64) error {
	return writeAndSyncFile(file, data, offset)
}
