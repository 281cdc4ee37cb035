package dashboard

import (
	"fmt"
	"net/url"
	"strconv"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	defaultDuration = 15 * time.Minute
	// minLiveDuration is what a live view shows of a shorter history.
	minLiveDuration = time.Minute
	maxColumnCount  = 300
	// maxTimeMs is far in the future, but arithmetic on it does not overflow.
	maxTimeMs = 1 << 48
)

// query is the view that a page asks for.
type query struct {
	durationMs int64
	// endMs is in cluster time, and 0 for a live view.
	endMs int64
	// key is nil unless the page looks for a valid one. An invalid one has keyError, and the rest of the view is served.
	key      []byte
	keyError error
	// labelWidth is the number of columns of text for the heat map's labels.
	labelWidth int64
	// actions selects decisions, unless it is empty. decisionOffset skips that many of the newest.
	actions        []string
	decisionOffset int64
}

func parseQuery(values url.Values) (query, error) {
	parsed := query{durationMs: defaultDuration.Milliseconds(), labelWidth: maxRowLabelWidth, actions: values["action"]}
	for _, parameter := range []struct {
		name      string
		target    *int64
		low, high int64
	}{
		{"duration_ms", &parsed.durationMs, 1, maxRetention.Milliseconds()},
		{"end_ms", &parsed.endMs, 0, maxTimeMs},
		{"offset", &parsed.decisionOffset, 0, maxDecisionCount},
		{"label_width", &parsed.labelWidth, minRowLabelWidth, maxRowLabelWidth},
	} {
		if !values.Has(parameter.name) {
			continue
		}
		value, err := strconv.ParseInt(values.Get(parameter.name), 10, 64)
		if err != nil || value < parameter.low || value > parameter.high {
			return query{}, fmt.Errorf("%s is not an integer from %d to %d", parameter.name, parameter.low, parameter.high)
		}
		*parameter.target = value
	}
	if values.Has("key") {
		parsed.key, parsed.keyError = parseKey(values.Get("key"))
	}
	return parsed, nil
}

func parseKey(text string) ([]byte, error) {
	key, err := keyspace.ParseKey(text)
	if err != nil {
		return nil, fmt.Errorf(`the key has an %w; write a backslash as \\`, err)
	}
	if len(key) > wire.MaxKeySize {
		return nil, fmt.Errorf("the key has %d bytes, and the limit is %d", len(key), wire.MaxKeySize)
	}
	return key, nil
}

// period is the time that a page shows, in columns of StepMs.
type period struct {
	StartMs int64 `json:"start_ms"`
	EndMs   int64 `json:"end_ms"`
	StepMs  int64 `json:"step_ms"`
}

// selectPeriod aligns the columns with multiples of their length, so that they do not change as time passes.
// A live view ends at liveEndMs, and begins no earlier than the history.
func (q query) selectPeriod(h history, liveEndMs int64) period {
	endMs := q.endMs
	durationMs := q.durationMs
	if endMs == 0 {
		endMs = liveEndMs
		recordedMs := int64(0)
		if len(h.entries) > 0 {
			recordedMs = endMs - h.entries[0].startMs
		}
		durationMs = min(durationMs, max(recordedMs, minLiveDuration.Milliseconds()))
	}
	unitMs := time.Second.Milliseconds()
	if durationMs > maxColumnCount*coarseIntervalMs {
		unitMs = coarseIntervalMs
	}
	stepMs := roundUp(roundUp(durationMs, maxColumnCount)/maxColumnCount, unitMs)
	startMs := max(endMs-durationMs, 0) / stepMs * stepMs
	return period{StartMs: startMs, EndMs: roundUp(endMs, time.Second.Milliseconds()), StepMs: stepMs}
}

func roundUp(value, unit int64) int64 { return (value + unit - 1) / unit * unit }
