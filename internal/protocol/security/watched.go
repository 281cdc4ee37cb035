package security

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/inputfile"
)

const (
	// maxFileSize bounds every file of credentials.
	maxFileSize = 64 << 10
	// reloadInterval is the shortest time between two checks of a file for a change.
	reloadInterval = time.Second
)

// readText returns the contents of path without a byte-order mark and surrounding white space.
func readText(path string) (string, error) {
	contents, err := inputfile.Read(path, maxFileSize)
	return strings.TrimSpace(string(contents)), err
}

// watchedFile holds the parsed contents of a file, and parses it again when it is used after a change.
// It is safe for concurrent use.
type watchedFile[Contents any] struct {
	path   string
	parse  func(text []byte) (Contents, error)
	logger *slog.Logger

	mutex     sync.Mutex
	contents  Contents
	info      fs.FileInfo // The file's state before its last read.
	checkedAt time.Time
}

func (f *watchedFile[Contents]) load() (err error) {
	f.info, err = os.Stat(f.path)
	if err != nil {
		return fmt.Errorf("read credentials: %w", err)
	}
	text, err := readText(f.path)
	if err != nil {
		return fmt.Errorf("read credentials: %w", err)
	}
	contents, err := f.parse([]byte(text))
	if err != nil {
		return fmt.Errorf("%s is not a valid credentials file (\"hollowbrook cert\" creates them): %w", f.path, err)
	}
	f.contents = contents
	return nil
}

// getContents returns the newest valid contents. A file that is missing or half written changes nothing.
func (f *watchedFile[Contents]) getContents() Contents {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.checkedAt) >= reloadInterval {
		f.checkedAt = time.Now()
		f.reloadIfChanged()
	}
	return f.contents
}

func (f *watchedFile[Contents]) reloadIfChanged() {
	info, err := os.Stat(f.path)
	if err != nil || !info.Mode().IsRegular() {
		return
	}
	if os.SameFile(info, f.info) && info.ModTime().Equal(f.info.ModTime()) && info.Size() == f.info.Size() {
		return
	}
	if err := f.load(); err != nil {
		f.logger.Error("keeping the previous credentials", "error", err)
		return
	}
	f.logger.Info("reloaded credentials", "path", f.path)
}
