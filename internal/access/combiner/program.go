package combiner

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A program is the Program of a [wire.Run]: the number of prepared keys, the steps and the record of each, and then
// calls. Each has the index of its source, which the first call with that index also contains.

// Limits of a program, beyond which a script runs in the gateway.
const (
	// maxSourceSize bounds the time of a compilation at a leader.
	maxSourceSize  = 16 << 10
	maxSourceCount = 16
	maxCallCount   = 512
	// maxCallBytes bounds the sources, keys and arguments of all calls.
	maxCallBytes = 64 << 10
)

// Call is a script with its arguments.
type Call struct {
	Source []byte
	// Digest identifies Source within a gateway. A program omits it.
	Digest    string
	Keys      [][]byte
	Arguments [][]byte
	// Prefixes are those of the caller's grant. Without any, the script may use all keys.
	Prefixes   [][]byte
	Seed       uint64
	IsReadOnly bool
	IsRESP3    bool
}

const (
	callIsReadOnly = 1 << iota
	callIsRESP3
)

// callEncoder collects the calls of a program.
type callEncoder struct {
	encoded []byte
	digests []string
	count   int
}

// addCall reports whether the program had capacity for call.
func (e *callEncoder) addCall(call *Call) bool {
	index := slices.Index(e.digests, call.Digest)
	isNew := index < 0
	if e.count == maxCallCount || len(call.Source) > maxSourceSize || isNew && len(e.digests) == maxSourceCount {
		return false
	}
	encoded := e.encoded
	if isNew {
		encoded = wire.AppendBytes(append(encoded, byte(len(e.digests))), call.Source)
	} else {
		encoded = append(encoded, byte(index))
	}
	var flags byte
	if call.IsReadOnly {
		flags |= callIsReadOnly
	}
	if call.IsRESP3 {
		flags |= callIsRESP3
	}
	encoded = binary.LittleEndian.AppendUint64(append(encoded, flags), call.Seed)
	for _, list := range [...][][]byte{call.Keys, call.Arguments, call.Prefixes} {
		encoded = binary.AppendUvarint(encoded, uint64(len(list)))
		for _, element := range list {
			if len(encoded)+len(element) > maxCallBytes {
				return false
			}
			encoded = wire.AppendBytes(encoded, element)
		}
	}
	if isNew {
		e.digests = append(e.digests, call.Digest)
	}
	e.encoded = encoded
	e.count++
	return true
}

// callDecoder reads the calls of a program.
type callDecoder struct {
	reader  wire.Reader
	sources [][]byte
	call    Call
}

// decodeCall overwrites d.call, and reports whether the call is valid.
func (d *callDecoder) decodeCall() bool {
	index := int(d.reader.Byte())
	if index == len(d.sources) {
		d.sources = append(d.sources, d.reader.Bytes())
	}
	if index >= len(d.sources) || len(d.sources[index]) > maxSourceSize {
		return false
	}
	flags := d.reader.Byte()
	d.call.Source = d.sources[index]
	d.call.IsReadOnly = flags&callIsReadOnly != 0
	d.call.IsRESP3 = flags&callIsRESP3 != 0
	d.call.Seed = d.reader.Fixed64()
	d.call.Keys = d.decodeList(d.call.Keys[:0])
	d.call.Arguments = d.decodeList(d.call.Arguments[:0])
	d.call.Prefixes = d.decodeList(d.call.Prefixes[:0])
	return d.reader.Err() == nil
}

func (d *callDecoder) decodeList(list [][]byte) [][]byte {
	for count := d.reader.Uvarint(); count > 0 && d.reader.Err() == nil; count-- {
		list = append(list, d.reader.Bytes())
	}
	return list
}

// preparedKey is a key of another group, whose step the gateway has prepared.
type preparedKey struct {
	entry *entry
	// step is the result of [View.appendSteps].
	step    []byte
	isWrite bool
}

// appendPreparedKeys appends the first part of a program. Of the entries in v.used, isPrepared selects some.
func (v *View) appendPreparedKeys(program []byte, isPrepared []bool) []byte {
	var encoded, buffer []byte
	count := 0
	for index, e := range v.used {
		if !isPrepared[index] {
			continue
		}
		count++
		buffer = v.appendSteps(buffer[:0], e)
		encoded = wire.AppendBytes(encoded, buffer)
		record := wire.Result{Status: wire.StatusOK}
		if e.isRead {
			record.Found = e.stored.Present
			record.Revision = e.stored.Revision
			record.ExpiresAt = e.stored.ExpiresAt
			record.Value = e.stored.Value
		}
		buffer = record.Append(buffer[:0])
		encoded = wire.AppendBytes(encoded, buffer)
	}
	return append(binary.AppendUvarint(program, uint64(count)), encoded...)
}

// decodePreparedKeys adds the prepared keys of a program to v, and reports whether they are valid.
func (v *View) decodePreparedKeys(reader *wire.Reader, prepared []preparedKey) (_ []preparedKey, isValid bool) {
	count := reader.Uvarint()
	if count > wire.MaxTransactionKeyCount {
		return nil, false
	}
	var step wire.Operation
	var record wire.Result
	for range count {
		encodedStep := reader.Bytes()
		_, recordErr := record.Decode(reader.Bytes())
		stepSize, err := step.Decode(encodedStep)
		if err != nil || recordErr != nil {
			return nil, false
		}
		e := v.getEntry(step.Key)
		e.isPrepared = true
		e.hasPreparedWrites = stepSize < len(encodedStep)
		if step.Condition != wire.ConditionNone {
			e.setStored(&record)
		}
		prepared = append(prepared, preparedKey{entry: e, step: encodedStep, isWrite: step.Opcode.IsWrite()})
	}
	return prepared, reader.Err() == nil
}

// comparePreparedKeys returns wire.RunCommitted if the calls have had exactly the effects that were prepared.
func (v *View) comparePreparedKeys(prepared []preparedKey) wire.RunOutcome {
	outcome := wire.RunCommitted
	var buffer []byte
	for _, key := range prepared {
		if key.entry.isWritten != key.isWrite {
			return wire.RunDiverged
		} else if !key.isWrite {
			continue // The lock of a read holds in any case.
		}
		buffer = v.appendSteps(buffer[:0], key.entry)
		if !bytes.Equal(buffer, key.step) {
			outcome = wire.RunDeclined
		}
	}
	return outcome
}

// EncodeProgram returns a program without prepared keys, which has as many of calls as its limits permit.
func EncodeProgram(calls []Call) []byte {
	encoder := callEncoder{encoded: []byte{0}}
	for index := 0; index < len(calls) && encoder.addCall(&calls[index]); {
		index++
	}
	return encoder.encoded
}
