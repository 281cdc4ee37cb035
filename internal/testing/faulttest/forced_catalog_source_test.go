//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

func TestReadAfterTheCatalogAndTheSourceHaveLostAMove(t *testing.T) {
	c, writer := startWithValue(t, "free")
	c.loseCatalogAndGroupEntries(sourceGroup, func() {
		c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
		writer.execute(newPut(movedKey, "sold"))
	})
	read := c.newClient().submit(newGet(movedKey), 5*time.Second, nil)
	c.runFor(10 * time.Second)
	var violation error
	if read.err == nil && string(read.result.Value) != "sold" {
		violation = fmt.Errorf("the source has answered %q", read.result.Value)
	}
	knownbug.ExpectFailure(t, "recovery-forced-catalog-and-group-no-backup", `answered "free"`, violation)
}

// No backup succeeds in either state, so only reads can save the source's other keys.
func TestForcedSourceServesUnmovedKeysUnderAForcedCatalog(t *testing.T) {
	for name, isMoveLost := range map[string]bool{"lost move": true, "empty group down": false} {
		t.Run(name, func(t *testing.T) {
			c, writer := startWithValue(t, "free")
			writer.execute(newPut("a", "unmoved"))
			c.loseCatalogAndGroupEntries(sourceGroup, func() {
				if isMoveLost {
					c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
				} else {
					forEach(c.groups[targetGroup], (*machine).kill)
				}
			})
			c.newClient().requireValue("a", "unmoved")
		})
	}
}
