package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/testing/report"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// scenarioFlags say how to read a scenario and where its report goes.
type scenarioFlags struct {
	scale      scenario.Scale
	reportFile string
}

// addScenarioFlags adds the flags of a command that plays a scenario.
func addScenarioFlags(command *cobra.Command) *scenarioFlags {
	f := &scenarioFlags{}
	command.Flags().Float64Var(&f.scale.Rate, "rate-scale", 1, "multiply every rate by this `factor`")
	command.Flags().DurationVar(&f.scale.Duration, "duration", 0, "replace the scenario's duration")
	f.addCountFlag(command)
	f.addReportFlag(command)
	return f
}

func (f *scenarioFlags) addCountFlag(command *cobra.Command) {
	command.Flags().Float64Var(&f.scale.Count, "count-scale", 1, "multiply every count above 1,000 by this `factor`")
}

func (f *scenarioFlags) addReportFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.reportFile, "report", "", "write a self-contained HTML report to this `file`")
}

func (f *scenarioFlags) loadScenario(path string) (*scenario.Scenario, error) {
	if !(f.scale.Rate > 0 && f.scale.Count > 0) {
		return nil, fmt.Errorf("--rate-scale is %g and --count-scale is %g, but both must be positive", f.scale.Rate,
			f.scale.Count)
	}
	if err := f.checkReportDirectory(); err != nil {
		return nil, err
	}
	return scenario.Load(path, f.scale)
}

// checkReportDirectory finds a mistyped path before a long run, not after it.
func (f *scenarioFlags) checkReportDirectory() error {
	if _, err := os.Stat(filepath.Dir(f.reportFile)); err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	return nil
}

// printDocument prints document and writes its report. It returns an error if its check failed.
func (f *scenarioFlags) printDocument(command *cobra.Command, document *result.Document) error {
	return f.printDocumentAs(command, document, document)
}

// printDocumentAs is like printDocument, but prints jsonForm under --json.
func (f *scenarioFlags) printDocumentAs(command *cobra.Command, document *result.Document, jsonForm any) error {
	err := printResult(command, jsonForm, document.WriteText)
	if f.reportFile != "" && err == nil {
		err = report.WriteFile(f.reportFile, document)
		if err == nil {
			printProgress(command, "Report: %s", f.reportFile)
		}
	}
	if check := document.Check; check != nil && !check.Passed {
		err = errors.Join(err, fmt.Errorf("the check found %d violations; the first is %s: %s", check.ViolationCount,
			check.Violations[0].Check, check.Violations[0].Message))
	}
	return err
}
