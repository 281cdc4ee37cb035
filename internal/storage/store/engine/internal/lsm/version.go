package lsm

import (
	"slices"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// Version is the tables at one time. It is immutable.
type Version struct {
	// tables is in the order of compareAges.
	tables []*Table
	// runs has the same tables. Of two that overlap, the newer is in an earlier run.
	runs []Run
	// db is nil if no file is removed after the last release.
	db             *DB
	referenceCount atomic.Int32
}

// newVersion returns a version with one reference. It sorts tables and keeps them.
func newVersion(db *DB, tables []*Table) *Version {
	slices.SortFunc(tables, compareAges)
	v := &Version{tables: tables, runs: packRuns(tables), db: db}
	v.referenceCount.Store(1)
	for _, t := range tables {
		t.File.referenceCount.Add(1)
	}
	return v
}

// packRuns puts each of tables, which is newest first, into the first run after all newer ones that it overlaps.
func packRuns(tables []*Table) (runs []Run) {
	for _, t := range tables {
		target := len(runs)
		for target > 0 && !runs[target-1].overlaps(t.Span) {
			target--
		}
		if target == len(runs) {
			runs = append(runs, nil)
		}
		runs[target] = slices.Insert(runs[target], runs[target].search(t.Span.Start), t)
	}
	return runs
}

// Release ends one use of the version.
func (v *Version) Release() {
	if v.referenceCount.Add(-1) > 0 || v.db == nil {
		return
	}
	for _, t := range v.tables {
		v.db.releaseFile(t.File)
	}
}

func (d *DB) releaseFile(file *File) {
	if file.referenceCount.Add(-1) == 0 {
		d.addObsoleteFile(file)
	}
}

// Runs returns the tables, in as few runs as their overlaps permit, newest first. The caller must not change them.
func (v *Version) Runs() []Run { return v.runs }

// FindTables returns the tables that overlap span. Of two that overlap each other, the newer comes first.
func (v *Version) FindTables(span keyspace.Span) (tables []*Table) {
	if span.IsEmpty() {
		return nil
	}
	for _, run := range v.runs {
		tables = append(tables, run.findOverlapping(span)...)
	}
	return tables
}

// MeasureFiles returns the number and the total size of the version's files.
func (v *Version) MeasureFiles() (count int, size int64) {
	files := v.listFiles()
	for _, file := range files {
		size += file.Size
	}
	return len(files), size
}

func (v *Version) listFiles() (files []*File) {
	isListed := make(map[*File]bool, len(v.tables))
	for _, t := range v.tables {
		if !isListed[t.File] {
			isListed[t.File] = true
			files = append(files, t.File)
		}
	}
	return files
}

// Narrow returns a version, with one reference, of the tables that overlap span.
func (v *Version) Narrow(span keyspace.Span) *Version {
	narrowed := &Version{db: v.db}
	narrowed.referenceCount.Store(1)
	for _, run := range v.runs {
		narrowed.runs = append(narrowed.runs, run.findOverlapping(span))
	}
	for _, t := range v.tables {
		if t.Span.Overlaps(span) {
			narrowed.tables = append(narrowed.tables, t)
			t.File.referenceCount.Add(1)
		}
	}
	return narrowed
}
