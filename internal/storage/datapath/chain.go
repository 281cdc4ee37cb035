package datapath

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
)

var (
	errInvalidChain = errors.New("a chained operation must follow one with the same key, and neither may be a scan " +
		"or a transaction")
	errLongChain = fmt.Errorf("a chain has more than %d operations", wire.MaxChainLength)
)

// operationChain is one operation and those chained to it, usually none. It is admitted or refused as a whole.
type operationChain struct {
	first    wire.Operation
	encoded  []byte
	count    int
	hasWrite bool
	// minClusterVersion is the highest [wire.Operation.GetMinClusterVersion] of the operations.
	minClusterVersion uint32
	cost              admission.Cost
}

// decode overwrites c, except for its cost, with the first chain of operations.
func (c *operationChain) decode(operations []byte) error {
	size, err := c.first.Decode(operations)
	if err != nil {
		return err
	}
	if c.first.Flags&wire.FlagChained != 0 {
		return errInvalidChain
	}
	c.first.CacheStepSummary() // The cluster version, the user's rate and the sampler all need it.
	c.count = 1
	c.hasWrite = c.first.Opcode.IsWrite()
	c.minClusterVersion = c.first.GetMinClusterVersion()
	for wire.IsChained(operations[size:]) {
		var next wire.Operation
		nextSize, err := next.Decode(operations[size:])
		if err != nil {
			return err
		}
		if !bytes.Equal(next.Key, c.first.Key) || !next.Opcode.IsSingleKey() || !c.first.Opcode.IsSingleKey() ||
			c.first.ReturnsPosition || c.first.ListsWrites {
			return errInvalidChain
		}
		if c.count == wire.MaxChainLength {
			return errLongChain
		}
		size += nextSize
		c.count++
		c.hasWrite = c.hasWrite || next.Opcode.IsWrite()
		c.minClusterVersion = max(c.minClusterVersion, next.GetMinClusterVersion())
	}
	c.encoded = operations[:size]
	return nil
}

// needsWriteRole reports whether a client that may only read is denied the chain.
func (c *operationChain) needsWriteRole() bool { return c.count > 1 || c.first.NeedsWriteRole() }

// needsDiskSpace reports whether a full disk refuses the chain. A delete is how users free space, and the locks and
// watches of reads store no record.
func (c *operationChain) needsDiskSpace() bool {
	if c.first.IsBulkCommit() {
		return len(c.first.GetTransaction().Steps) > 0
	}
	if c.count > 1 {
		storesRecord := false
		c.visitOperations(func(operation *wire.Operation) {
			storesRecord = storesRecord || !operation.Opcode.IsGetOrDelete()
		})
		return storesRecord
	}
	return !c.isDelete() && !c.first.Opcode.IsCleanup() && c.first.NeedsWriteRole()
}

func (c *operationChain) isDelete() bool {
	return c.first.Opcode == wire.OpDelete || c.first.Opcode == wire.OpDeleteSpan || c.first.IsBulkDelete()
}

// usesDeleteReserve reports whether the chain waits while the store delays deletes. That includes the locks and watches
// of reads, but no operation that only ends a transaction.
func (c *operationChain) usesDeleteReserve() bool {
	isEmptyCommit := c.first.Opcode.UsesTransactionRecord() && len(c.first.GetTransaction().Steps) == 0
	return c.needsLog() && !c.first.Opcode.IsCleanup() && !isEmptyCommit
}

// needsLog reports whether the chain runs in the log, as every chain of several operations does.
func (c *operationChain) needsLog() bool { return c.hasWrite || c.count > 1 }

func (c *operationChain) getClass() admission.Class {
	if c.needsLog() {
		return admission.Writes
	}
	return admission.Reads
}

// addMemoryCost raises cost until it bounds the chain's memory.
func (c *operationChain) addMemoryCost(cost admission.Cost) admission.Cost {
	if memoryCost := float64(len(c.encoded)) * (1.0 / bytesPerCost); memoryCost > cost {
		return memoryCost
	}
	return cost
}

// visitOperations calls visit for each operation of the chain.
func (c *operationChain) visitOperations(visit func(*wire.Operation)) {
	if c.count == 1 {
		visit(&c.first)
		return
	}
	var operation wire.Operation
	for rest := c.encoded; len(rest) > 0; {
		size, _ := operation.Decode(rest) // decode has validated it.
		rest = rest[size:]
		visit(&operation)
	}
}
