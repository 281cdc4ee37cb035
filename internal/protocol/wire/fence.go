package wire

import (
	"encoding/binary"
	"errors"
)

// RestoreJob is the [FencingToken.Job] of every restore. Those of imports are higher.
const RestoreJob = 1

// ErrFenced is the cause that [StatusFenced] stands for.
var ErrFenced = errors.New("a later run of the command has taken over")

// FencingToken names one run of a restore or an import. Once a key's group has applied a put of one run, it refuses
// the puts of that job's earlier runs. The zero value is no token. It needs cluster version 3.
type FencingToken struct {
	Job uint64
	// Epoch increases with each run of Job.
	Epoch uint64
}

// Append appends the encoded token to buffer.
func (t FencingToken) Append(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, t.Job), t.Epoch)
}

// FencingToken reads a token.
func (r *Reader) FencingToken() FencingToken {
	return FencingToken{Job: r.Uvarint(), Epoch: r.Uvarint()}
}

// NewRestoreRefusal returns the answer to a write while the cluster is a standby, or restores an archive. Release 0.2.0
// takes it for a plain [StatusPermissionDenied].
func NewRestoreRefusal(sequence uint64) Result {
	return Result{Sequence: sequence, Status: StatusPermissionDenied, Revision: RestoreJob}
}

// IsRestoreRefusal reports whether r is from [NewRestoreRefusal].
func (r *Result) IsRestoreRefusal() bool {
	return r.Status == StatusPermissionDenied && r.Revision == RestoreJob
}
