package handoff_test

import (
	"errors"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The source still has the key, and runs.
func TestMovedKeyIsReadableOnAFullTarget(t *testing.T) {
	const keyCount = 1024
	m := newSlowMove(t, keyCount)
	m.sendDirective()
	m.world.RunFor(time.Second)
	m.target.diskBytes = 0
	key := formatKey(keyCount - 1)
	m.target.services[0].Pull(key)
	m.world.RunFor(time.Minute)
	var violation error
	if !m.target.state.Find(key).CanServe(key) {
		violation = errors.New("the target does not serve the key")
	}
	knownbug.ExpectFailure(t, "full-target-blocks-moved-keys", "does not serve", violation)
}
