package store

import (
	"math/rand/v2"
	"testing"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	seatCount     = 2_000_000
	seatsPerHold  = 4
	holdsPerEntry = 100
)

// measureHolds applies b.N holds of adjacent seats, at 100,000 for each second of log time. encode appends the
// operations of one hold, given its steps and the key of the first.
func measureHolds(b *testing.B, encode func(r *benchmarkReplica, key []byte, steps []wire.Operation)) {
	r := newBenchmarkReplica(b, 1)
	steps := make([]wire.Operation, seatsPerHold)
	for index := range steps {
		steps[index] = withTTL(newInsert("", string(benchmarkValue)), 200)
	}
	b.ReportAllocs()
	b.ResetTimer()
	for count := 0; count < b.N; count += holdsPerEntry {
		r.builder.Reset(r.builder.Bytes())
		r.builder.BeginBatch(r.session, max(r.sequence, 4096)-4096)
		r.encoded = r.encoded[:0]
		for range holdsPerEntry {
			first := rand.IntN(seatCount - seatsPerHold)
			for index := range steps {
				setKey(&steps[index], first+index)
				steps[index].Sequence = uint64(index)
			}
			encode(r, steps[0].Key, steps)
		}
		r.builder.AppendOperations(r.encoded)
		r.now++
		r.applyWithBackpressure(r.newEntry(r.builder.Bytes()))
	}
}

func (r *benchmarkReplica) appendNew(operation *wire.Operation) {
	r.sequence++
	operation.Sequence = r.sequence
	r.encoded = operation.Append(r.encoded)
}

func BenchmarkHoldAsTransaction(b *testing.B) {
	commit := wire.Operation{Opcode: wire.OpCommit}
	measureHolds(b, func(r *benchmarkReplica, key []byte, steps []wire.Operation) {
		commit.Key = key
		commit.Value = (&wire.Transaction{}).Append(commit.Value[:0])
		for index := range steps {
			commit.Value = steps[index].Append(commit.Value)
		}
		r.appendNew(&commit)
	})
}

// BenchmarkHoldAsSinglePuts is what the same writes cost without atomicity.
func BenchmarkHoldAsSinglePuts(b *testing.B) {
	measureHolds(b, func(r *benchmarkReplica, _ []byte, steps []wire.Operation) {
		for index := range steps {
			r.appendNew(&steps[index])
		}
	})
}

// BenchmarkTwoPhases is the work of both groups for one order without seats.
func BenchmarkTwoPhases(b *testing.B) {
	var value []byte
	measureHolds(b, func(r *benchmarkReplica, key []byte, steps []wire.Operation) {
		id := wire.TransactionID{StartTime: r.now, Random: r.sequence}
		send := func(opcode wire.Opcode, message wire.Transaction, steps ...wire.Operation) {
			value = message.Append(value[:0])
			for index := range steps {
				value = steps[index].Append(value)
			}
			r.appendNew(&wire.Operation{Opcode: opcode, Key: key, Value: value})
		}
		var participants [64]byte
		send(wire.OpPrepare, wire.Transaction{ID: id, Anchor: key}, steps[0])
		send(wire.OpCommit, wire.Transaction{ID: id, Participants: wire.AppendBytes(participants[:0], key)})
		send(wire.OpFinish, wire.Transaction{ID: id, CommitTime: r.now})
		send(wire.OpForget, wire.Transaction{ID: id})
	})
}

// BenchmarkCheckoutsOfManyClients is the work of a stock's group for one checkout whose other keys are elsewhere. Each
// operation is a batch of its own.
func BenchmarkCheckoutsOfManyClients(b *testing.B) {
	const sessionCount, recordCount = 3200, 8000
	participants := wire.AppendBytes(nil, []byte("user/011/event/seat/1234567/ticket"))
	participants = wire.AppendBytes(participants, []byte("limit/123456/0"))
	take := newIncrement("user/011/event/stock", -1)
	steps := take.Append(nil)
	for name, carriesForgets := range map[string]bool{"separate forgets": false, "carried forgets": true} {
		b.Run(name, func(b *testing.B) {
			r := newBenchmarkReplica(b, 1)
			var ids [recordCount]wire.TransactionID
			var value, forgottenID []byte
			addBatch := func(opcode wire.Opcode, message wire.Transaction) {
				session := r.session
				session.Random += rand.Uint64N(sessionCount)
				value = message.Append(value[:0])
				r.encoded = r.encoded[:0]
				r.builder.BeginBatch(session, r.sequence)
				r.appendNew(&wire.Operation{Opcode: opcode, Key: take.Key, Value: value})
				r.builder.AppendOperations(r.encoded)
			}
			for count := 0; count < b.N; {
				r.builder.Reset(r.builder.Bytes())
				for range holdsPerEntry {
					finished := ids[count%recordCount]
					commit := wire.Transaction{Participants: participants, Steps: steps}
					commit.ID = wire.TransactionID{StartTime: r.now, Random: rand.Uint64()}
					ids[count%recordCount] = commit.ID
					if count >= recordCount && carriesForgets {
						forgottenID = finished.Append(forgottenID[:0])
						commit.ForgottenIDs = forgottenID
					} else if count >= recordCount {
						addBatch(wire.OpForget, wire.Transaction{ID: finished})
					}
					addBatch(wire.OpCommit, commit)
					count++
				}
				r.now++
				r.applyWithBackpressure(r.newEntry(r.builder.Bytes()))
			}
		})
	}
}
