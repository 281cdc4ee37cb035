// Package report renders a result as one HTML page that needs no other file and no network.
package report

import (
	"bytes"
	_ "embed" // For the page's sources.
	"errors"
	"fmt"
	"html/template"
	"io"
	"os"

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

// maxListedEvents bounds the rows of each table. The charts mark all events.
const maxListedEvents = 1000

// page is the input of the template. Text from the document is escaped; only our own sources are not.
type page struct {
	*result.Document
	ListedDecisions []result.Decision
	ListedFaults    []result.Fault
	Style           template.CSS
	Script          template.JS
}

// Write writes the page of document.
func Write(output io.Writer, document *result.Document) error {
	library, libraryErr := webassets.Files.ReadFile("uPlot.iife.min.js")
	style, styleErr := webassets.Files.ReadFile("uPlot.min.css")
	if err := errors.Join(libraryErr, styleErr); err != nil {
		return err
	}
	return pageTemplate.Execute(output, page{
		Document: document, Style: template.CSS(style), Script: template.JS(string(library) + ";\n" + chartScript),
		ListedDecisions: document.Decisions[:min(len(document.Decisions), maxListedEvents)],
		ListedFaults:    document.Faults[:min(len(document.Faults), maxListedEvents)],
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
