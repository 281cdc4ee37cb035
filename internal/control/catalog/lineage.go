package catalog

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// recordIssuer attributes the current version to issuerID. The list grows by one element for each term that changes
// routes, until the next recovery.
func (s *State) recordIssuer(issuerID uint64) {
	if version.CatalogLineage.IsEnabled(s.settings.GetClusterVersion()) && s.lineage.FindIssuer(s.version) != issuerID {
		issuer := &pb.VersionIssuer{FirstVersion: s.version, Id: issuerID}
		s.lineage = &pb.Lineage{Issuers: append(slices.Clip(s.lineage.GetIssuers()), issuer)}
	}
}

// GetLineage returns the lineage of the versions from first to last, or nil if none has an issuer.
func (v *View) GetLineage(first, last uint64) *pb.Lineage { return v.lineage.Slice(first, last) }

// LacksVersion reports whether neither this log has issued the last version of lineage, nor a recovery has accounted
// for it. A group with that version shows that the log lacks entries, whichever versions it has issued since.
func (v *View) LacksVersion(lineage *pb.Lineage) bool {
	last := lineage.GetLastVersion()
	return last > v.recovery.result.GetVersion() &&
		(last > v.version || lineage.FindIssuer(last) != v.lineage.FindIssuer(last))
}
