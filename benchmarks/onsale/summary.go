package main

import (
	"fmt"
	"os"
	"strconv"
	"text/tabwriter"

	"github.com/hollowbrook/hollowbrook/internal/testing/result"
)

// printSummary ends with the total of failures, so that a script can find it.
func printSummary(document *result.Document, termCount uint64) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "STREAM\tFAILED\tCLEAN S\tEVENT: MS TO CLEAN, FAILED")
	var total result.Counts
	for _, stream := range document.Streams {
		total.Add(stream.Counts)
		fmt.Fprintf(table, "%s\t%d\t%d/%d", stream.Name, stream.Failed, stream.CleanSeconds, len(stream.Seconds))
		for _, recovery := range stream.Recoveries {
			timeToClean := "never"
			if recovery.TimeToCleanMs != nil {
				timeToClean = strconv.FormatInt(*recovery.TimeToCleanMs, 10)
			}
			fmt.Fprintf(table, "\t%s: %s, %d", recovery.Event, timeToClean, recovery.Failed)
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush() // Nothing could report its error.
	if document.Growth != nil {
		fmt.Printf("%s; %d MB moved\n", document.Growth, document.ControlPlane.BytesMoved/1e6)
	}
	fmt.Printf("%d new terms in the sale; %d changes; generator late in seconds %v; check passed: %t\n", termCount,
		document.ControlPlane.CatalogChanges, document.Generator.LimitedSeconds, document.Check.Passed)
	fmt.Printf("%d failed of %d\n", total.Failed, total.Scheduled)
}
