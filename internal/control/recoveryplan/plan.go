// Package recoveryplan computes the routes of a cluster from its groups' own logs. It performs no I/O.
//
// A log that was forced has lost an unknown suffix, so it has no authority. A recovery therefore seals all groups,
// which freezes their span states, passes their inventories to [Build], installs each group's part of the result, and
// then commits the routes in the catalog. The same procedure serves a forced catalog and a forced group.
//
// [Build] cuts the key space at the bounds of all stored copies, and orders the copies of each interval, newest
// first. The first copy owns the interval. Each incomplete copy reads through to the next one, and every copy but the
// first becomes the source of a superseded handoff. All generations are new, so no earlier message has an effect.
package recoveryplan

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// incarnationGap exceeds the number of versions that the catalog of an earlier incarnation may still commit.
	incarnationGap = 1 << 32
	// importEpochGap exceeds the epochs that one incarnation issues: 2^32 in each term of its catalog.
	importEpochGap = wire.ForcedTermGap << 32
	// lostRevisionGap exceeds the number of writes that a log can have lost, so that no revision names two values.
	lostRevisionGap = 1 << 36
)

// Input is what a plan depends on.
type Input struct {
	// Incarnation is a result of [SelectIncarnation].
	Incarnation uint64
	// Inventories has one element for each group that is not lost, in any order.
	Inventories []*pb.GroupInventory
	// PreferredGroups decides a [ConflictError]: the first listed group keeps the keys.
	PreferredGroups []keyspace.GroupID
	// LastRouteID and LastImportEpoch are the highest values that the catalog may have issued.
	LastRouteID     keyspace.RouteID
	LastImportEpoch uint64
	// HasStagedLosses is set if an interrupted attempt has found a lossy span, which its partial Install may hide.
	HasStagedLosses bool
	// CanAbortLoans is set if every replica knows [pb.InstallPlanRequest.AbortedStartTimeMs].
	CanAbortLoans bool
}

// Plan is the state from which a new incarnation starts.
type Plan struct {
	// Record names the incarnation, its groups and its first import epoch.
	Record *pb.RecoveryRecord
	// OmittedGroups lists the inventories that the plan ignores, because an earlier plan has omitted their groups.
	OmittedGroups []keyspace.GroupID
	// Version is the catalog's version, the route version of each group and the generation of each route.
	Version uint64
	// Routes is in key order, and contains every key unless there is no group. None of them moves.
	Routes []keyspace.Route
	// OldCopies is the superseded handoffs, lowest generation first.
	OldCopies []OldCopy
	// LastRouteID is the highest ID in Routes and OldCopies.
	LastRouteID keyspace.RouteID
	// LossySpans is the spans that may have lost acknowledged writes, in key order.
	LossySpans []LossySpan
	// Installs has one element for each of Record.Groups.
	Installs []*pb.InstallPlanRequest
}

// OldCopy is a handoff whose source stores a copy that does not own its keys.
type OldCopy struct {
	keyspace.Route
	// IsRetained is set unless the owner imports the copy or provably has imported it, and also beyond
	// maxAutomaticDeletionCount of the latter. No directive may list such a handoff until the operator discards it,
	// because its target would then delete the copy.
	IsRetained bool
}

// LossySpan is a span whose inventories do not prove that Owner gets its latest state.
type LossySpan struct {
	keyspace.Span
	Owner keyspace.GroupID
	Cause Cause
	// Group is the group that Cause names, or 0.
	Group keyspace.GroupID
}

// Cause says why a span may have lost writes.
type Cause string

// The causes.
const (
	// CauseForced: the newest copy, or one that it imports, is in the forced log of the group.
	CauseForced Cause = "forced"
	// CauseMissingCopy: the span has moved to the group, or was being imported from it, and the group has no such copy.
	CauseMissingCopy Cause = "missing_copy"
	// CauseOmitted: an interrupted recovery has omitted the group, so another one may have served the span since.
	CauseOmitted Cause = "omitted"
	// CauseNoCopy: no group stores the span, so it starts empty.
	CauseNoCopy Cause = "no_copy"
	// CauseConflict: the group has served the span too, and its copy is not the preferred one.
	CauseConflict Cause = "conflict"
)

// ConflictError reports two groups that both serve a span. Only the forced recovery of an earlier release, or a
// group that still serves although it was declared lost, can cause that.
type ConflictError struct {
	Span   keyspace.Span
	Groups [2]keyspace.GroupID
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("groups %d and %d both serve a span, and neither is preferred", e.Groups[0], e.Groups[1])
}

// SelectIncarnation returns an incarnation that exceeds floor and every incarnation and version in inventories. floor
// is the highest of the catalog's version, its incarnation and the time in Unix milliseconds. random separates two
// recoveries that start from equal states.
func SelectIncarnation(inventories []*pb.GroupInventory, floor, random uint64) uint64 {
	for _, inventory := range inventories {
		floor = max(floor, inventory.GetSealedIncarnation(), inventory.GetRouteVersion())
	}
	return floor + incarnationGap + random%incarnationGap
}

// Build returns the plan for input, which it aliases. The only error of valid inventories is a [ConflictError].
func Build(input Input) (*Plan, error) {
	inventories := slices.SortedFunc(slices.Values(input.Inventories), func(a, b *pb.GroupInventory) int {
		return cmp.Compare(a.GetGroup(), b.GetGroup())
	})
	b := builder{
		plan:            &Plan{Record: &pb.RecoveryRecord{Incarnation: input.Incarnation}, LastRouteID: input.LastRouteID},
		preferredGroups: input.PreferredGroups,
	}
	lastImportEpoch := input.LastImportEpoch
	for index, inventory := range inventories {
		if index > 0 && inventory.GetGroup() == inventories[index-1].GetGroup() {
			return nil, fmt.Errorf("group %d has two inventories", inventory.GetGroup())
		}
		lastImportEpoch = max(lastImportEpoch, inventory.GetImportEpoch(), inventory.GetInstalled().GetFirstImportEpoch())
		if isOmitted(inventory, inventories) {
			b.plan.OmittedGroups = append(b.plan.OmittedGroups, keyspace.GroupID(inventory.GetGroup()))
		} else if err := b.addGroup(inventory); err != nil {
			return nil, err
		}
	}
	b.markOmittedGroups()
	b.plan.Record.FirstImportEpoch = lastImportEpoch + importEpochGap
	b.plan.Version = input.Incarnation + uint64(len(b.groups))
	if err := b.assignIntervals(); err != nil {
		return nil, err
	}
	b.finishInstalls()
	if len(b.plan.LossySpans) > 0 || input.HasStagedLosses {
		b.fenceLostWrites(input.CanAbortLoans)
	}
	return b.plan, nil
}

// DivideInstall returns install as the requests to send in order. Each ends with the span that takes it to maxBytes.
// A copy from an old log is cut wherever its keys have changed owners since, so the limits of routes do not bound it.
func DivideInstall(install *pb.InstallPlanRequest, maxBytes int) (requests []*pb.InstallPlanRequest) {
	firstIndex := 0
	byteCount := 0
	for index, span := range install.Spans {
		byteCount += proto.Size(span)
		hasMoreSpans := index+1 < len(install.Spans)
		if hasMoreSpans && byteCount < maxBytes {
			continue
		}
		requests = append(requests, &pb.InstallPlanRequest{
			Group:              install.Group,
			Record:             install.Record,
			SealedTerm:         install.SealedTerm,
			RouteVersion:       install.RouteVersion,
			Spans:              install.Spans[firstIndex : index+1],
			Groups:             install.Groups,
			MinRevision:        install.MinRevision,
			AbortedStartTimeMs: install.AbortedStartTimeMs,
			FirstSpanIndex:     uint32(firstIndex),
			HasMoreSpans:       hasMoreSpans,
		})
		firstIndex = index + 1
		byteCount = 0
	}
	return requests
}

// isOmitted reports whether the group of inventory has routes from before an installed plan that does not list it. That
// plan has given its keys to others, whose copies may be older and yet have later writes.
func isOmitted(inventory *pb.GroupInventory, all []*pb.GroupInventory) bool {
	return inventory.GetRouteVersion() > 0 && slices.ContainsFunc(all, func(other *pb.GroupInventory) bool {
		installed := other.GetInstalled()
		if inventory.GetRouteVersion() >= installed.GetIncarnation() {
			return false
		}
		_, isListed := slices.BinarySearch(installed.GetGroups(), inventory.GetGroup())
		return !isListed
	})
}
