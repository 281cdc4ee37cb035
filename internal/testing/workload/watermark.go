package workload

import "time"

// watermarkTracker bounds the start times of a generator's unfinished tasks from below, without a scan of the tasks.
// It counts them by period, and each flush ends a period.
type watermarkTracker struct {
	// periods[0] has the number firstNumber. The last one takes new tasks if isOpen is set.
	periods     []taskPeriod
	firstNumber int
	isOpen      bool
}

type taskPeriod struct {
	startTime       time.Duration
	unfinishedCount int
}

// addTask returns the period number of a task that starts at now.
func (w *watermarkTracker) addTask(now time.Duration) int {
	if !w.isOpen {
		w.isOpen = true
		w.periods = append(w.periods, taskPeriod{startTime: now})
	}
	last := len(w.periods) - 1
	w.periods[last].unfinishedCount++
	return w.firstNumber + last
}

func (w *watermarkTracker) removeTask(periodNumber int) {
	w.periods[periodNumber-w.firstNumber].unfinishedCount--
}

// endPeriod returns a time before which no unfinished task has started. It is at most now.
func (w *watermarkTracker) endPeriod(now time.Duration) time.Duration {
	w.isOpen = false
	for len(w.periods) > 0 && w.periods[0].unfinishedCount == 0 {
		w.periods = w.periods[1:]
		w.firstNumber++
	}
	if len(w.periods) == 0 {
		return now
	}
	return w.periods[0].startTime
}
