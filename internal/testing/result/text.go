package result

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

const maxPrintedEpisodes = 3

// WriteText writes a summary for people. Table columns are separated by tabs.
func (d *Document) WriteText(output io.Writer) {
	fmt.Fprintln(output, "STREAM\tSCHEDULED\tSUCCEEDED\tFAILED\tSTATE CHANGES\tP50 MS\tP99 MS\tP99.9 MS\tCLEAN SECONDS")
	for _, stream := range d.Streams {
		fmt.Fprintf(output, "%s\t%d\t%d\t%d\t%d\t%.1f\t%.1f\t%.1f\t%d of %d\n", stream.Name, stream.Scheduled,
			stream.Succeeded,
			stream.Failed, stream.StateChangingWrites, stream.P50Ms, stream.P99Ms, stream.P999Ms, stream.CleanSeconds,
			len(stream.Seconds))
	}
	fmt.Fprintln(output)
	writeStages(output, d.Stages)
	for _, line := range d.Describe() {
		fmt.Fprintln(output, line)
	}
}

// Describe returns one sentence for each finding that is not in the table of streams.
func (d *Document) Describe() (lines []string) {
	for _, stream := range d.Streams {
		for _, episode := range stream.Episodes[:min(len(stream.Episodes), maxPrintedEpisodes)] {
			relief := "no relief before the end"
			if episode.TimeToReliefMs != nil {
				relief = fmt.Sprintf("relief after %.1f s", float64(*episode.TimeToReliefMs)/1000)
			}
			lines = append(lines, fmt.Sprintf("%s: not clean from second %d, %s (%d ms disturbed, %d failed)",
				stream.Name, episode.StartSecond, relief, episode.DisturbedMs, episode.Failed))
		}
		if omitted := len(stream.Episodes) - maxPrintedEpisodes; omitted > 0 {
			lines = append(lines, fmt.Sprintf("%s: %d more such episodes", stream.Name, omitted))
		}
		if len(stream.FailureCauses) > 0 {
			lines = append(lines, stream.Name+": failures: "+formatCounts(stream.FailureCauses))
		}
	}
	control := d.ControlPlane
	lines = append(lines,
		fmt.Sprintf("Catalog: %d changes; %d routes at the start, %d at the peak, %d at the end; %.1f MB moved; %d redirects",
			control.CatalogChanges, control.RoutesStart, control.RoutesPeak, control.RoutesEnd, float64(control.BytesMoved)/1e6,
			control.Redirects))
	if d.Growth != nil {
		lines = append(lines, "Growth: "+d.Growth.String())
	}
	if len(control.Skips) > 0 {
		lines = append(lines, "Skips: "+formatCounts(control.Skips))
	}
	faultCounts := map[string]int64{}
	for _, fault := range d.Faults {
		if fault.Error != "" {
			fault.Action += " (failed)"
		}
		faultCounts[string(fault.Action)]++
	}
	if len(faultCounts) > 0 {
		lines = append(lines, "Faults: "+formatCounts(faultCounts))
	}
	if g := d.Generator; g != nil && g.Limited {
		lines = append(lines,
			fmt.Sprintf("The generator was behind its schedule in %d seconds (first in second %d, %.1f cores used), which "+
				"raised their latency. It needs more cores or a less busy machine.",
				len(g.LimitedSeconds), g.LimitedSeconds[0], g.CoresUsed))
	}
	lines = append(lines, d.Notes...)
	if d.Check != nil {
		lines = append(lines, d.Check.Describe()...)
	}
	return lines
}

func formatCounts[Count int64 | uint64](counts map[string]Count) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(parts, ", ")
}

func (d Decision) String() string {
	text := fmt.Sprintf("%s route %d on group %d (%s)", d.Action, d.RouteID, d.Group, d.Reason)
	if d.PieceCount > 1 {
		text += fmt.Sprintf(" into %d pieces", d.PieceCount)
	}
	if len(d.TargetGroups) > 0 {
		text += fmt.Sprintf(" to groups %v", d.TargetGroups)
	}
	if d.Detail != "" {
		text += ": " + d.Detail
	}
	return text
}

func (f Fault) String() string {
	text := fmt.Sprintf("%s %s (%s)", f.Action, f.Process, f.Target)
	if f.DurationS > 0 {
		text += fmt.Sprintf(" for %g s", f.DurationS)
	}
	if f.Error != "" {
		text += " failed: " + f.Error
	}
	return text
}

func (g Growth) String() string {
	text := fmt.Sprintf("add %d groups", g.Groups)
	switch {
	case g.Error != "":
		return text + " failed: " + g.Error
	case g.BalancedAfterS != nil:
		return fmt.Sprintf("%s; the bytes were balanced after %.1f s", text, *g.BalancedAfterS)
	}
	return text + "; the bytes were not balanced at the end"
}
