package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// readAbsence reads the key "seat".
func (r *testReplica) readAbsence() wire.Absence {
	get := newGet("seat")
	get.Flags |= wire.FlagReturnAbsence
	result := r.read(get)
	return wire.DecodeAbsence(&result)
}

func TestAbsenceContinuesOnlyIfTheKeyCannotHaveExisted(t *testing.T) {
	r := newTestReplica(t, 1)
	createAndDelete := func(key string) {
		r.write(newPut(key, "1"))
		r.write(wire.Operation{Opcode: wire.OpDelete, Key: []byte(key)})
	}
	for name, test := range map[string]struct {
		change     func()
		isExpected bool
	}{
		"other keys": {func() { createAndDelete("other") }, true},
		"checkpoint": {r.writeCheckpoint, true},
		"delete":     {func() { createAndDelete("seat") }, false},
		"expiry": {func() {
			r.write(withExpiry(newPut("seat", "1"), time.Second))
			r.advanceTime(time.Minute)
		}, false},
		"transaction": {func() {
			r.write(newCommit(newPut("seat", "1")))
			r.write(newCommit(wire.Operation{Opcode: wire.OpDelete, Key: []byte("seat")}))
		}, false},
		"delete before many others": {func() {
			createAndDelete("seat")
			for index := range 2 * maxRemovalCount {
				r.removals.addRemoval(fmt.Append(nil, index))
			}
		}, false},
		"routes": {func() {
			r.applyRoute(keyspace.Route{ID: 100, Span: newSpan("x", "y"), Generation: 100, Group: 2})
		}, false},
	} {
		earlier := r.readAbsence()
		test.change()
		later := r.readAbsence()
		require.Equal(t, test.isExpected, later.Continues(earlier), name)
	}
	require.Empty(t, r.read(newGet("seat")).Value)
}

func TestAbsencesOfTwoReplicasDoNotContinue(t *testing.T) {
	useRealPlatform := func(config *Config) { config.Platform = platform.New() }
	earlier := newTestReplica(t, 1, useRealPlatform).readAbsence()
	later := newTestReplica(t, 1, useRealPlatform).readAbsence()
	require.False(t, later.Continues(earlier))
}

func TestAbsenceNamesAnExpiredRevision(t *testing.T) {
	r := newTestReplica(t, 1)
	revision := r.write(withExpiry(newPut("seat", "1"), time.Second)).Revision
	require.Zero(t, r.readAbsence())
	r.advanceTime(time.Second)
	require.Equal(t, revision, r.readAbsence().ExpiredRevision)
	require.Equal(t, r.now, r.readAbsence().Time)
}
