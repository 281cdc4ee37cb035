package backup

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/backuppart"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// Up to maxSmallBackupBytes, a backup has too few parts to be pre-split between them, so its keys are sampled.
	maxSmallBackupBytes = 64 << 20
	// verificationsPerNode lets a node hash one part while it waits for another.
	verificationsPerNode = 2
)

// verifiedBackup is a backup whose files have matched its manifest.
type verifiedBackup struct {
	*storedBackup
	distribution keyDistribution
	// hasRecords holds for each file whether it has idempotency records.
	hasRecords []bool
}

func (c *Cluster) verifyBackup(
	ctx context.Context, source *storedBackup, status documents.Status,
) (*verifiedBackup, error) {
	verified := &verifiedBackup{storedBackup: source, hasRecords: make([]bool, source.countFiles())}
	if source.FormatVersion < firstPartVersion ||
		source.ByteCount <= int64(cmp.Or(c.smallBackupBytes, maxSmallBackupBytes)) {
		return verified, c.verifyRecords(ctx, verified)
	}
	verified.distribution = partDistribution{source.manifest}
	for index, part := range source.Parts {
		verified.hasRecords[index] = part.Section == pb.Section_SECTION_IDEMPOTENCY
	}
	return verified, c.verifyParts(ctx, source, status)
}

// verifyRecords decodes all records in this process, and samples their keys.
func (c *Cluster) verifyRecords(ctx context.Context, verified *verifiedBackup) error {
	sample := &keySample{}
	verified.distribution = sample
	for index := range verified.countFiles() {
		err := verified.visitRecords(ctx, index, func(tag pb.Section, record wire.Record) error {
			if tag == pb.Section_SECTION_DATA {
				sample.addRecord(&record)
			} else {
				verified.hasRecords[index] = true
			}
			return nil
		})
		if err != nil {
			return err
		}
		c.reportProgress("Verified %d of %d files", index+1, verified.countFiles())
	}
	if sample.KeyCount != verified.KeyCount {
		return fmt.Errorf("the backup is damaged: it has %d keys, and its manifest states %d",
			sample.KeyCount, verified.KeyCount)
	}
	return nil
}

// verifyParts divides the parts among all storage nodes. This process verifies each that its node does not confirm, and
// then asks that node no more.
func (c *Cluster) verifyParts(ctx context.Context, source *storedBackup, status documents.Status) error {
	nodes := []string{""} // An empty address stands for this process.
	for _, group := range status.Groups {
		nodes = append(nodes, group.ListAddresses()...)
	}
	addresses := make(chan string, verificationsPerNode*len(nodes))
	for _, address := range slices.Repeat(nodes, verificationsPerNode) {
		addresses <- address
	}
	localSlots := make(chan struct{}, min(runtime.GOMAXPROCS(0), restoredFileCount)*verificationsPerNode)
	var verifiedCount atomic.Int64
	return visitFiles(ctx, len(source.Parts), len(addresses), func(ctx context.Context, index int) error {
		hash := source.Parts[index].Hash
		address := <-addresses
		defer func() { addresses <- address }()
		if !version.BackupParts.IsEnabled(status.ClusterVersion) {
			address = ""
		}
		if address != "" && !c.Admin.VerifyPart(ctx, address, source.store.Locate(""), hash) {
			address = ""
		}
		if address == "" {
			localSlots <- struct{}{}
			defer func() { <-localSlots }()
			if err := backuppart.Verify(ctx, source.store, hash); err != nil {
				return explainMissingFile(err)
			}
		}
		c.reportProgress("Verified %d of %d files", verifiedCount.Add(1), len(source.Parts))
		return nil
	})
}
