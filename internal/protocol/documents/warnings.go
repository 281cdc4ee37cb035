package documents

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// certificateWarningPeriod equals the threshold of the alert HollowbrookCertificateExpiresSoon.
const certificateWarningPeriod = 30 * 24 * time.Hour

// A disk that has less free space than both limits gets a warning. The ratio is that of the alert HollowbrookDiskLow.
const (
	minFreeDiskRatio = 0.15
	minFreeDiskBytes = 4 << 30
)

// IsDiskLow reports whether the node's disk gets a warning.
func (n Node) IsDiskLow() bool {
	return n.DiskFreeBytes < minFreeDiskBytes && float64(n.DiskFreeBytes) < minFreeDiskRatio*float64(n.DiskTotalBytes)
}

// maxClockSkew is the difference between the cluster time and the wall time from which status warns.
const maxClockSkew = 10 * time.Second

// FindFirstExpiry returns the node whose certificate expires first, if any has one.
func (s Status) FindFirstExpiry() (first Node, found bool) {
	compare := func(node Node) {
		expiry := node.CertificateExpiresAt
		if !expiry.IsZero() && (!found || expiry.Before(first.CertificateExpiresAt)) {
			first = node
			found = true
		}
	}
	for _, group := range s.ListAllGroups() {
		for _, replica := range group.Replicas {
			compare(replica.Node)
		}
	}
	for _, spare := range s.Spares {
		compare(spare.Node)
	}
	return first, found
}

func (s Status) listLeaderZoneWarnings() []string {
	isInLeaderZone := func(replica ReplicaStatus) bool { return slices.Contains(s.LeaderZones, replica.Zone) }
	groupCount := 0
	for _, group := range s.ListAllGroups() {
		if len(s.LeaderZones) > 0 && !slices.ContainsFunc(group.Replicas, isInLeaderZone) {
			groupCount++
		}
	}
	if groupCount == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d of the groups have no replica in the leader zones %s; see \"hollowbrook settings\"",
		groupCount, strings.Join(s.LeaderZones, ", "))}
}

// ListWarnings returns the conditions that last until an operator acts.
func (s Status) ListWarnings(now time.Time) []string {
	warnings := append(s.listWaitWarnings(), s.listRecoveryWarnings()...)
	if node, found := s.FindFirstExpiry(); found && node.CertificateExpiresAt.Sub(now) < certificateWarningPeriod {
		warnings = append(warnings, fmt.Sprintf("the certificate of %s expires at %s; renew it with \"hollowbrook cert\"",
			node.Name, node.CertificateExpiresAt.Format(time.RFC3339)))
	}
	for _, group := range s.ListAllGroups() {
		if group.PlacementViolation != "" {
			warnings = append(warnings, "a group breaks a placement rule: "+group.PlacementViolation)
		}
		for _, replica := range group.Replicas {
			if replica.ReplacementError != "" {
				warnings = append(warnings, fmt.Sprintf("%s should be replaced, but %s", replica.Name, replica.ReplacementError))
			}
			warnings = append(warnings, s.listReplicaWarnings(replica)...)
		}
	}
	warnings = append(warnings, s.listLeaderZoneWarnings()...)
	for _, name := range s.VersionBlockers {
		warnings = append(warnings, fmt.Sprintf("the cluster stays at version %d until %s has stored the next one; "+
			"check that its disk is writable and has space", s.ClusterVersion, name))
	}
	warnings = append(warnings, s.listArchiveWarnings()...)
	if s.RestoringBackup != "" && s.Standby == nil {
		warnings = append(warnings,
			"a restore has not finished; if it was interrupted, run it again with --resume, or end it with --abandon")
	}
	warnings = append(warnings, s.listClockWarnings()...)
	if len(s.DrainedHosts) > 0 {
		warnings = append(warnings, "these hosts are drained and receive no replica: "+strings.Join(s.DrainedHosts, ", "))
	}
	return warnings
}

func (s Status) listReplicaWarnings(replica ReplicaStatus) []string {
	isDown := replica.State == ReplicaDown
	switch {
	case isDown && s.ReplacementDelaySeconds == 0 && !replica.Departing:
		return []string{fmt.Sprintf("%s is down, and automatic replacement is off; start it, or run \"hollowbrook node "+
			"replace\"", replica.Name)}
	case !isDown && replica.IsDiskLow():
		return []string{fmt.Sprintf("the disk of %s has %d MiB free; free or add space", replica.Name,
			replica.DiskFreeBytes>>20)}
	}
	return nil
}

func (s Status) listClockWarnings() []string {
	skew := time.Duration(s.ClockSkewSeconds * float64(time.Second))
	if skew.Abs() <= maxClockSkew {
		return nil
	}
	return []string{fmt.Sprintf("the time that expires keys differs from the catalog's wall clocks by %s; "+
		"correct those clocks, or run \"hollowbrook clock accept\" if they are right", skew.Round(time.Second))}
}

func (s Status) listWaitWarnings() (warnings []string) {
	for _, group := range s.Groups {
		var downNames []string
		for _, replica := range group.Replicas {
			if replica.State == ReplicaDown {
				downNames = append(downNames, replica.Name)
			}
		}
		switch {
		case group.WaitReason != "":
			warnings = append(warnings, fmt.Sprintf("group %d has no leader: %s", group.ID, group.WaitReason))
		case group.Leader == "" && len(downNames) > 0 && 2*len(downNames) >= len(group.Replicas):
			warnings = append(warnings, fmt.Sprintf("group %d has no leader: start %s", group.ID, strings.Join(downNames, ", ")))
		}
	}
	return warnings
}

// NeedsRecovery reports whether a log has been forced, and no recovery has ended since.
func (s Status) NeedsRecovery() bool {
	return s.RecoveryWait != "" ||
		slices.ContainsFunc(s.Groups, func(group GroupStatus) bool { return group.NeedsRecovery })
}

func (s Status) listRecoveryWarnings() (warnings []string) {
	if s.RecoveryWait != "" {
		warnings = append(warnings, "routes, groups and retentions cannot change: "+s.RecoveryWait)
	}
	for _, group := range s.Groups {
		if group.NeedsRecovery {
			warnings = append(warnings, fmt.Sprintf(
				"group %d has been forced, and serves nothing until \"hollowbrook node force-recover %d\" has succeeded",
				group.ID, group.ID))
		}
	}
	if len(s.OldCopyGroups) > 0 {
		warnings = append(warnings, fmt.Sprintf("the groups %v keep old copies of ranges since a recovery; "+
			"\"hollowbrook group discard-old-copies\" deletes them", s.OldCopyGroups))
	}
	if len(s.StoppedNodes) > 0 {
		warnings = append(warnings, "a recovery has left out the replicas on these nodes; copy their data directories if "+
			"you need them, and empty them: "+strings.Join(s.StoppedNodes, ", "))
	}
	return warnings
}
