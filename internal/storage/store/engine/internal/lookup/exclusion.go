package lookup

import "github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"

// ListFilesWithout returns the loaded files that say nothing about key. After [Unknown], an [lsm.Iterator] then reads
// only the others.
func (r *Reader) ListFilesWithout(key []byte) (files []*lsm.File) {
	if r == nil {
		return nil
	}
	hash := hashKey(key)
	for _, m := range r.version.getMembers(r.findInterval(key)) {
		loaded := m.file.metadata.Load()
		if loaded != nil && !loaded.deletedSpans.Contains(key) && !loaded.filter.locate(hash).matches(getCoefficients(hash)) {
			files = append(files, m.file.source)
		}
	}
	return files
}
