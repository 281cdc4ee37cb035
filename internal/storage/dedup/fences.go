package dedup

import (
	"cmp"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxImportFenceCount bounds the imports that [Fences] remembers. It is part of the log format.
const maxImportFenceCount = 1024

// exclusiveJob is no job of a write. Its epoch is that of the last run of a restore that has excluded other writers.
const exclusiveJob = 0

// Fences is the latest run of each job that has written to a group's keys. The zero value is empty.
type Fences struct {
	// tokens is ordered by job, so those of imports are last.
	tokens []wire.FencingToken
}

func (f *Fences) findJob(job uint64) (index int, found bool) {
	return slices.BinarySearchFunc(f.tokens, job, func(known wire.FencingToken, job uint64) int {
		return cmp.Compare(known.Job, job)
	})
}

// GetEpoch returns the epoch of the latest run of job, or 0.
func (f *Fences) GetEpoch(job uint64) uint64 {
	if index, found := f.findJob(job); found {
		return f.tokens[index].Epoch
	}
	return 0
}

// GetMaxImportEpoch returns the highest epoch of any job but the restore, or 0.
func (f *Fences) GetMaxImportEpoch() (epoch uint64) {
	for _, token := range f.tokens {
		if token.Job > wire.RestoreJob {
			epoch = max(epoch, token.Epoch)
		}
	}
	return epoch
}

// Admit records token, and returns false if a later run of its job has written.
func (f *Fences) Admit(token wire.FencingToken) bool {
	index, found := f.findJob(token.Job)
	if found {
		f.tokens[index].Epoch = max(f.tokens[index].Epoch, token.Epoch)
		return f.tokens[index].Epoch == token.Epoch
	}
	f.tokens = slices.Insert(f.tokens, index, token)
	firstImport, _ := f.findJob(wire.RestoreJob + 1)
	imports := f.tokens[firstImport:]
	if len(imports) > maxImportFenceCount { // The epochs of all imports are in the order of their starts.
		oldest := slices.MinFunc(imports, func(a, b wire.FencingToken) int { return cmp.Compare(a.Epoch, b.Epoch) })
		f.tokens = slices.DeleteFunc(f.tokens, func(known wire.FencingToken) bool { return known == oldest })
	}
	return true
}

// ExcludeWriters leaves all writes to the run epoch of a restore, until the group admits a later run.
func (f *Fences) ExcludeWriters(epoch uint64) {
	f.Admit(wire.FencingToken{Job: exclusiveJob, Epoch: epoch})
}

// IsExcluded reports whether [Fences.ExcludeWriters] refuses the writes of job, which is 0 for an application.
func (f *Fences) IsExcluded(job uint64) bool {
	return len(f.tokens) > 0 && f.tokens[0].Job == exclusiveJob && job != wire.RestoreJob &&
		f.tokens[0].Epoch == f.GetEpoch(wire.RestoreJob)
}

// Merge adds the runs of other.
func (f *Fences) Merge(other *Fences) {
	for _, token := range other.tokens {
		f.Admit(token)
	}
}

// IsEmpty reports whether no run has written.
func (f *Fences) IsEmpty() bool { return len(f.tokens) == 0 }

// Append appends the encoded runs to buffer. Equal values have equal encodings.
func (f *Fences) Append(buffer []byte) []byte {
	for _, token := range f.tokens {
		buffer = token.Append(buffer)
	}
	return buffer
}

// Decode adds the runs that [Fences.Append] has encoded.
func (f *Fences) Decode(encoded []byte) error {
	reader := wire.NewReader(encoded)
	for len(reader.Rest()) > 0 {
		f.Admit(reader.FencingToken())
	}
	return reader.Err()
}
