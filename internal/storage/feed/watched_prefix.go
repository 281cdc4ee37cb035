package feed

import "bytes"

// FindWatchedPrefix returns the prefix of a feed that contains key, and that is not the feed of an archive.
func (d Definitions) FindWatchedPrefix(key []byte) (prefix []byte, isFound bool) {
	for _, definition := range d {
		if !definition.IsArchive && bytes.HasPrefix(key, definition.Prefix) {
			return definition.Prefix, true
		}
	}
	return nil, false
}
