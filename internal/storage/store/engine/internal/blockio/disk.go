// Package blockio reads many small extents of immutable files at the same time.
//
// A [Batch] takes the first of these paths that the system offers for a file:
//
//  1. Direct. If the page cache rarely has the file's data, reads bypass it, and one system call submits them all.
//  2. Buffered. A read that may not block returns the cached data, or starts to fetch it for a second read.
//  3. Portable. A hint starts the fetch, if the file system takes hints, and an ordinary read follows.
//
// The paths differ only in speed. After any failure of the first two, an ordinary read decides the result.
// See journal/design/overlapped-reads.md.
package blockio

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxDiskDepth bounds the reads of all batches that are in flight. A deeper queue gains nothing, and a sync of the
	// log waits behind it.
	maxDiskDepth = 2 * MaxBatchCount
	// minSaturatingDepth is the reads in flight from which a disk works at about its highest rate.
	minSaturatingDepth = 32
	// initialReadRate is that of a local SSD.
	initialReadRate = 100_000
	// Each sample of readsPerSample reads has sampleWeight in the geometric mean of the rate. It differs from that
	// mean by at most maxSampleRatio, so one stall of the disk changes little.
	readsPerSample = 500
	sampleWeight   = 1.0 / 8
	maxSampleRatio = 4
)

// Config is the environment of a [Disk].
type Config struct {
	// GetTime returns a monotonic time.
	GetTime func() time.Duration
	// GetDescriptorLimit returns the number of files that may have a second descriptor, for direct reads.
	GetDescriptorLimit func() int
	// IsPortable selects the portable path for all files.
	IsPortable bool
}

// Disk is the state that the files of one device share. It is safe for concurrent use.
type Disk struct {
	config Config
	// slots has one unit for each read that may be in flight.
	slots           *semaphore.Weighted
	descriptorCount atomic.Int64

	mutex sync.Mutex
	// depth is the reads in flight since changeTime.
	depth      int
	changeTime time.Duration
	// sampleCount reads have finished in sampleTime, during which depth was at least minSaturatingDepth.
	sampleCount int
	sampleTime  time.Duration
	maxReadRate float64
}

// NewDisk returns a disk that has no files.
func NewDisk(config Config) *Disk {
	return &Disk{config: config, slots: semaphore.NewWeighted(maxDiskDepth), maxReadRate: initialReadRate}
}

// GetMaxReadRate returns the reads per second that the disk has recently finished while it had a deep queue.
func (d *Disk) GetMaxReadRate() float64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.maxReadRate
}

// changeDepth counts reads that have started, or that have finished if change is negative.
func (d *Disk) changeDepth(change int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.config.GetTime()
	if d.depth >= minSaturatingDepth {
		d.sampleTime += now - d.changeTime
		d.sampleCount += max(-change, 0)
	}
	d.depth += change
	d.changeTime = now
	if d.sampleCount >= readsPerSample {
		ratio := float64(d.sampleCount) / d.sampleTime.Seconds() / d.maxReadRate
		d.maxReadRate *= math.Pow(min(max(ratio, 1.0/maxSampleRatio), maxSampleRatio), sampleWeight)
		d.sampleCount = 0
		d.sampleTime = 0
	}
}
