package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
)

const (
	// maxReadAttempts is the number of I/O errors in a row at which a part of a file counts as damaged.
	maxReadAttempts = 3
	// The footer of a table has no checksum, and ends with these. Damage to its other fields fails a block's checksum.
	tableMagicSize  = 8
	tableFormatSize = 4 + tableMagicSize
)

// verifiedFS finds the damage that no checksum shows.
type verifiedFS struct {
	vfs.FS
	// reportCorruption receives each error that wraps [ErrCorrupt].
	reportCorruption func(error)
}

func (f verifiedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	var file vfs.File
	err := f.retryRead(name, func() (err error) {
		file, err = f.FS.Open(name, options...)
		return err
	})
	if err != nil {
		return nil, err
	}
	verified := &verifiedFile{File: file, fs: f, name: name}
	if !strings.HasSuffix(name, ".sst") {
		return verified, nil
	}
	if err := verified.checkTableFormat(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return verified, nil
}

// retryRead runs read until it returns something other than an I/O error, and otherwise reports damage.
func (f verifiedFS) retryRead(name string, read func() error) (err error) {
	for range maxReadAttempts {
		err = read()
		if !durable.IsDamaged(err) {
			return err
		}
	}
	return f.reportDamage(name, fmt.Errorf("%d reads failed: %w", maxReadAttempts, err))
}

func (f verifiedFS) reportDamage(name string, cause error) error {
	err := fmt.Errorf("%w: %s: %w", ErrCorrupt, name, cause)
	f.reportCorruption(err)
	return err
}

type verifiedFile struct {
	vfs.File
	fs   verifiedFS
	name string
}

func (f *verifiedFile) Read(buffer []byte) (count int, err error) {
	err = f.fs.retryRead(f.name, func() (err error) {
		count, err = f.File.Read(buffer)
		return err
	})
	return count, err
}

func (f *verifiedFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.fs.retryRead(f.name, func() (err error) {
		count, err = f.File.ReadAt(buffer, offset)
		return err
	})
	return count, err
}

// checkTableFormat compares the end of a table with [lsm.TableFormat]. Under another version, Pebble's reader would
// decode intact blocks wrongly.
func (f *verifiedFile) checkTableFormat() error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	var suffix [tableFormatSize]byte
	if info.Size() >= tableFormatSize {
		if _, err := f.ReadAt(suffix[:], info.Size()-tableFormatSize); err != nil {
			return err
		}
	}
	magic, version := lsm.TableFormat.AsTuple()
	if binary.LittleEndian.Uint32(suffix[:]) != version || string(suffix[tableFormatSize-tableMagicSize:]) != magic {
		return f.fs.reportDamage(f.name, fmt.Errorf("table ends with %x, expected version %d and %x", suffix, version, magic))
	}
	return nil
}
