// Package report renders a result as one HTML page that needs no other file and no network.
package report

import (
	"bytes"
	"cmp"
	_ "embed" // For the page's sources.
	"errors"
	"fmt"
	"html/template"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/hollowbrook/hollowbrook/internal/operator/webassets"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
)

var (
	//go:embed report.html
	pageSource string
	//go:embed report.js
	chartScript string

	pageTemplate = template.Must(template.New("report").Parse(pageSource))
)

// page is the input of the template. Text from the document is escaped; only our own sources are not.
type page struct {
	*result.Document
	Verdict verdict
	// Date is the start of the run, or the time of the report if the run was simulated.
	Date string
	// Findings is Describe without the check, which has its own section.
	Findings []string
	Style    template.CSS
	Script   template.JS
}

// verdict is the first line of a report. Class is failed, degraded or clean.
type verdict struct{ Class, Text string }

func newVerdict(document *result.Document) verdict {
	var total result.Counts
	var highestP99Ms float64
	uncleanSeconds := map[int]bool{}
	for _, stream := range document.Streams {
		total.Add(stream.Counts)
		for _, second := range stream.Seconds {
			if !second.IsClean() {
				uncleanSeconds[second.Second] = true
				highestP99Ms = max(highestP99Ms, second.P99Ms)
			}
		}
	}
	outcome := verdict{"clean", "Every second was clean."}
	if len(uncleanSeconds) > 0 {
		cause := fmt.Sprintf("%s of %s operations failed", humanize.Comma(total.Failed), humanize.Comma(total.Scheduled))
		if total.Failed == 0 {
			cause = fmt.Sprintf("no operation failed, but the 99th percentile of latency reached %.0f ms (limit %d ms)",
				highestP99Ms, result.MaxCleanP99Ms)
		}
		outcome = verdict{"degraded",
			fmt.Sprintf("Not clean in %s: %s.", english.Plural(len(uncleanSeconds), "second", ""), cause)}
	}
	switch check := document.Check; {
	case check != nil && !check.Passed:
		violations := english.Plural(int(check.ViolationCount), "violation", "")
		return verdict{"failed", fmt.Sprintf("The check FAILED with %s. %s", violations, outcome.Text)}
	case check != nil:
		outcome.Text += " The check passed."
	case document.Interrupted:
		return verdict{"degraded", "The run was interrupted, and its answers were not checked. " + outcome.Text}
	case !document.Simulated:
		outcome.Text += " Answers were not checked."
	}
	return outcome
}

// Write writes the page of document.
func Write(output io.Writer, document *result.Document) error {
	library, libraryErr := webassets.Files.ReadFile("uPlot.iife.min.js")
	style, styleErr := webassets.Files.ReadFile("uPlot.min.css")
	if err := errors.Join(libraryErr, styleErr); err != nil {
		return err
	}
	unchecked := *document
	unchecked.Check = nil
	return pageTemplate.Execute(output, page{
		Document: document, Verdict: newVerdict(document), Findings: unchecked.Describe(),
		Date:  cmp.Or(document.StartedAt, time.Now()).UTC().Format("2006-01-02 15:04 UTC"),
		Style: template.CSS(style), Script: template.JS(string(library) + ";\n" + chartScript),
	})
}

// WriteFile writes the page of document to path.
func WriteFile(path string, document *result.Document) error {
	var content bytes.Buffer
	err := Write(&content, document)
	if err == nil {
		err = os.WriteFile(path, content.Bytes(), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write the report: %w", err)
	}
	return nil
}
