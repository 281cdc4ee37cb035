package pb

import (
	"slices"
	"sort"
)

// countIssuers returns the number of issuers whose first version is at most version.
func (x *Lineage) countIssuers(version uint64) int {
	issuers := x.GetIssuers()
	return sort.Search(len(issuers), func(index int) bool { return issuers[index].FirstVersion > version })
}

// FindIssuer returns the ID of the issuer of version, or 0 if that precedes all issuers.
func (x *Lineage) FindIssuer(version uint64) uint64 {
	if count := x.countIssuers(version); count > 0 {
		return x.Issuers[count-1].Id
	}
	return 0
}

// Slice returns the lineage of the versions from first to last, which x must cover, or nil if none has an issuer.
func (x *Lineage) Slice(first, last uint64) *Lineage {
	end := x.countIssuers(last)
	if end == 0 {
		return nil
	}
	start := max(x.countIssuers(min(first, last))-1, 0)
	sliced := &Lineage{LastVersion: last, Issuers: x.Issuers[start:end:end]}
	if start > 0 {
		sliced.FirstVersion = sliced.Issuers[0].FirstVersion
	}
	return sliced
}

// SliceRecent is [Lineage.Slice] for the last issuerCount issuers up to last.
func (x *Lineage) SliceRecent(issuerCount int, last uint64) *Lineage {
	if start := x.countIssuers(last) - issuerCount; start > 0 {
		return x.Slice(x.Issuers[start].FirstVersion, last)
	}
	return x.Slice(0, last)
}

// AgreesWith reports whether one of the lineages provably continues the other. x must cover version 0. One version
// suffices for the proof, because an issuer continues exactly one log.
func (x *Lineage) AgreesWith(other *Lineage) bool {
	common := min(x.GetLastVersion(), other.GetLastVersion())
	return common >= other.GetFirstVersion() && x.FindIssuer(common) == other.FindIssuer(common)
}

// Extend returns x with the later versions of other, with which it must agree.
func (x *Lineage) Extend(other *Lineage) *Lineage {
	if other.GetLastVersion() <= x.GetLastVersion() {
		return x
	}
	later := other.Issuers[other.countIssuers(x.GetLastVersion()):]
	return &Lineage{LastVersion: other.LastVersion, Issuers: append(slices.Clip(x.GetIssuers()), later...)}
}
