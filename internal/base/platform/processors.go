package platform

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// processorSampleInterval is the shortest time over which the use of CPU is measured.
	processorSampleInterval = 10 * time.Millisecond
	// The process takes all its processors after one sample above scaleUpCores, and returns to one after a
	// period of scaleDownDelay whose mean is below scaleDownCores.
	scaleUpCores   = 0.7
	scaleDownCores = 0.4
	scaleDownDelay = 250 * time.Millisecond
)

// processorScaler runs a lightly loaded process on one processor (a P of Go's scheduler). With a second one idle,
// each task that a goroutine passes to another wakes a thread, which usually finds nothing to do. It samples the
// load between the tasks of executors, because a timer of its own would cost as many wake-ups.
type processorScaler struct {
	maxCount          int
	setProcessorCount func(count int)
	getCPUTime        func() time.Duration
	startTime         time.Time
	nextSampleTime    atomic.Int64

	mutex sync.Mutex
	count int
	// sample and period are the readings at which the current ones began.
	sample, period cpuReading
}

// cpuReading is the process's CPU time at a time since processorScaler.startTime.
type cpuReading struct{ time, cpuTime time.Duration }

func (r cpuReading) getCoresSince(start cpuReading) float64 {
	return float64(r.cpuTime-start.cpuTime) / float64(max(r.time-start.time, processorSampleInterval))
}

// scaler is nil unless ScaleProcessors was called. It is global because GOMAXPROCS is.
var scaler atomic.Pointer[processorScaler]

// ScaleProcessors makes GOMAXPROCS follow the load, between 1 and maxCount.
func ScaleProcessors(maxCount int) {
	runtime.GOMAXPROCS(maxCount)
	scaler.Store(&processorScaler{
		maxCount: maxCount, count: maxCount, startTime: time.Now(), getCPUTime: system{}.CPUTime,
		setProcessorCount: func(count int) { runtime.GOMAXPROCS(count) },
	})
}

// GetMaxProcessorCount returns the value of GOMAXPROCS under load.
func GetMaxProcessorCount() int {
	if s := scaler.Load(); s != nil {
		return s.maxCount
	}
	return runtime.GOMAXPROCS(0)
}

// UseAllProcessors raises GOMAXPROCS for scaleDownDelay, for parallel work that is about to start.
func UseAllProcessors() {
	if s := scaler.Load(); s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.period = cpuReading{time.Since(s.startTime), s.getCPUTime()}
		s.setCount(s.maxCount)
	}
}

func sampleProcessorLoad() {
	if s := scaler.Load(); s != nil {
		s.sampleLoad(time.Since(s.startTime))
	}
}

func (s *processorScaler) sampleLoad(now time.Duration) {
	dueTime := s.nextSampleTime.Load()
	if int64(now) < dueTime {
		return
	}
	isFirstCaller := s.nextSampleTime.CompareAndSwap(dueTime, int64(now+processorSampleInterval))
	if !isFirstCaller {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reading := cpuReading{now, s.getCPUTime()}
	switch {
	case reading.getCoresSince(s.sample) > scaleUpCores:
		s.setCount(s.maxCount)
		s.period = reading
	case now-s.period.time >= scaleDownDelay:
		if reading.getCoresSince(s.period) < scaleDownCores {
			s.setCount(1)
		}
		s.period = reading
	}
	s.sample = reading
}

func (s *processorScaler) setCount(count int) {
	if count != s.count {
		s.count = count
		s.setProcessorCount(count)
	}
}
