package handoff_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// setLineage gives the source the first route, the handoff the generation lastVersion, and each version after the first
// its own issuer.
func (m *move) setLineage(lastVersion uint64) {
	first := &pb.RouteSet{Routes: []*pb.Route{{Id: 7, Generation: 1, Group: 1}}}
	m.source.services[0].HandleDirective(&pb.GroupDirective{RouteVersion: 1, Routes: first})
	m.world.RunFor(time.Second)
	m.directive.RouteVersion = lastVersion
	m.directive.Routes.Routes[0].Generation = lastVersion
	m.directive.Lineage = &pb.Lineage{LastVersion: lastVersion}
	for version := uint64(2); version <= lastVersion; version++ {
		issuer := &pb.VersionIssuer{FirstVersion: version, Id: version}
		m.directive.Lineage.Issuers = append(m.directive.Lineage.Issuers, issuer)
	}
}

func TestSourceThatHasMissedManyTermsReleasesWithoutTheCatalog(t *testing.T) {
	m := newMove(t, 1, 10)
	m.setLineage(200)
	m.target.services[0].HandleDirective(m.directive)
	m.world.RunFor(time.Second)
	require.Len(t, m.target.parts, 10)
	require.Len(t, m.source.state.Lineage().GetIssuers(), 199)
}

func TestSourceOfAnotherLineageNeitherReleasesNorRefuses(t *testing.T) {
	m := newMove(t, 1, 10)
	m.setLineage(2)
	m.source.services[0].HandleDirective(&pb.GroupDirective{
		RouteVersion: 3, Lineage: &pb.Lineage{LastVersion: 3, Issuers: []*pb.VersionIssuer{{FirstVersion: 2, Id: 77}}},
	})
	m.world.RunFor(time.Second)
	m.sendDirective()
	m.world.RunFor(time.Second)
	require.Equal(t, ownership.Owned, m.source.state.Find(nil).Phase)
	require.Equal(t, ownership.Prepared, m.target.state.Find(nil).Phase)
}
