package security

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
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

// watchedFile holds the parsed contents of one or more files, and parses them again when they are used
// after a change. A reload replaces all of the contents or nothing. It is safe for concurrent use.
type watchedFile[Contents any] struct {
	paths []string
	// parse receives the text of each file, by path.
	parse  func(texts map[string]string) (Contents, error)
	logger *slog.Logger

	mutex     sync.Mutex
	contents  Contents
	texts     map[string]string // From which contents was parsed.
	checkedAt time.Time
	// lastFailure is the error of the last reload, which is logged only once.
	lastFailure string
}

// load parses the files if their texts differ from those of the current contents.
func (f *watchedFile[Contents]) load() (isChanged bool, err error) {
	texts := map[string]string{}
	for _, path := range f.paths {
		texts[path], err = f.readCurrentText(path)
		if err != nil {
			return false, fmt.Errorf("read credentials: %w", err)
		}
	}
	if maps.Equal(texts, f.texts) {
		return false, nil
	}
	contents, err := f.parse(texts)
	if err != nil {
		return false, err
	}
	f.contents = contents
	f.texts = texts
	return true, nil
}

// readCurrentText returns the previous text of a file that was removed, or of a pipe, which can be read only once.
func (f *watchedFile[Contents]) readCurrentText(path string) (string, error) {
	if previous, isLoaded := f.texts[path]; isLoaded {
		if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && !info.Mode().IsRegular() {
			return previous, nil
		}
	}
	return readText(path)
}

// getContents returns the newest valid contents. A failed reload is repeated after reloadInterval.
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
	isChanged, err := f.load()
	if err != nil {
		if err.Error() != f.lastFailure {
			f.logger.Error("keeping the previous credentials", "error", err)
		}
		f.lastFailure = err.Error()
		return
	}
	f.lastFailure = ""
	if isChanged {
		f.logger.Info("reloaded credentials", "path", f.paths[0])
	}
}
