package datapath

import (
	"sync"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

// workObserver is the [store.WorkObserver]. It passes the store's work to the sampler, and collects the disk reads
// until the server, under its own mutex, passes those to admission.
type workObserver struct {
	*sampler.Sampler
	store Store
	// isLeading is false on a follower, which admits nothing. hasCharges is true if readCounts is not empty.
	isLeading  atomic.Bool
	hasCharges atomic.Bool

	// mutex comes last in every order of locks.
	mutex      sync.Mutex
	readCounts map[chargeTarget]int
}

type chargeTarget struct {
	route keyspace.RouteID
	class admission.Class
}

// RecordDiskReads implements [store.WorkObserver].
func (o *workObserver) RecordDiskReads(key []byte, readCount int, isWrite bool) {
	if !o.isLeading.Load() {
		return
	}
	o.Sampler.RecordDiskReads(key, readCount)
	target := chargeTarget{route: o.store.Ownership().Find(key).ID, class: admission.Reads}
	if isWrite {
		target.class = admission.Writes
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.readCounts[target] += readCount
	o.hasCharges.Store(true)
}

// chargeDiskReads passes the collected reads to controller.
func (o *workObserver) chargeDiskReads(controller *admission.Controller) {
	if !o.hasCharges.Load() {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for target, readCount := range o.readCounts {
		controller.Charge(controller.GetRoute(target.route), target.class, sampler.DiskReadWork*float64(readCount))
	}
	clear(o.readCounts)
	o.hasCharges.Store(false)
}
