package controller

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// The recovery loses the creation of the only group, and with it the first route.
func TestForcedCatalogGivesTheFirstRouteToNoSecondGroup(t *testing.T) {
	c := newCluster(t, 0, nil)
	addGroup := func(names ...string) {
		c.start(names...)
		c.RunFor(5 * time.Second)
		mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Groups: []*pb.NodeNames{{Names: names}}})
		c.RunFor(15 * time.Second)
	}
	c.loseGroupEntries("catalog-", func() { addGroup("n1a", "n1b", "n1c") })
	addGroup("n2a", "n2b", "n2c")
	require.Equal(t, ownership.Owned, c.getPhase("n1c", "m"))
	var violation error
	if c.getPhase("n2c", "m") == ownership.Owned {
		violation = errors.New("two groups own all keys")
	}
	knownbug.ExpectFailure(t, "first-route-goes-to-empty-group", "two groups own", violation)
}

func TestVersionsAreListedAcrossAForcedRecovery(t *testing.T) {
	c := newCluster(t, 1, nil)
	c.loseGroupEntries("catalog-", func() {})
	request := &pb.ListVersionsRequest{AfterVersion: c.getStatus().Catalog.Version}
	c.split(0, "m")
	_, err := callGroup(c, c.catalog, api.ListVersions, request)
	knownbug.ExpectFailure(t, "check-fails-across-version-gap", "is not available", err)
}
