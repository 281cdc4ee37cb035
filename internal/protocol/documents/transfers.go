package documents

import "github.com/hollowbrook/hollowbrook/internal/base/keyspace"

// TransferKind is the purpose of a [Transfer].
type TransferKind string

// The kinds of transfers. A rebalance includes all moves between active groups.
const (
	TransferRebuild   TransferKind = "rebuild"
	TransferDrain     TransferKind = "drain"
	TransferRebalance TransferKind = "rebalance"
)

// Transfer estimates what remains of a long copy.
type Transfer struct {
	Kind TransferKind `json:"kind"`
	// Group is the one that is drained, or that of the Node that is rebuilt.
	Group          keyspace.GroupID `json:"group,omitempty"`
	Node           string           `json:"node,omitempty"`
	RemainingBytes uint64           `json:"remaining_bytes"`
	// BytesPerSecond is the mean of the last 30 s. While it is 0, RemainingSeconds is nil.
	BytesPerSecond   float64  `json:"bytes_per_second"`
	RemainingSeconds *float64 `json:"remaining_seconds"`
}

// NewTransfer returns a transfer without a group and a node.
func NewTransfer(kind TransferKind, remainingBytes uint64, bytesPerSecond float64) Transfer {
	transfer := Transfer{Kind: kind, RemainingBytes: remainingBytes, BytesPerSecond: bytesPerSecond}
	if bytesPerSecond > 0 {
		transfer.RemainingSeconds = new(float64(remainingBytes) / bytesPerSecond)
	}
	return transfer
}
