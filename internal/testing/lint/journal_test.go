package lint

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var rewritesIndex = flag.Bool("rewrite-index", false, "write the index of the journal")

const journalIntroduction = `# Journal

Each file records one decision, measurement or bug as it was understood then: the problem, every option with its
figures, and the wrong guesses. The [manual](../docs/README.md) describes the product as it is now, and lists the
[open bugs](../README.md#known-issues).

` + "`go test ./internal/testing/lint -rewrite-index` generates this index from the files' titles.\n"

func formatJournalIndex(t *testing.T, pages map[string]string) string {
	linesByDirectory := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(pages)) {
		if directory := path.Dir(name); directory != "." {
			title := headingPattern.FindStringSubmatch(pages[name])
			require.NotNil(t, title, "journal/%s has no title", name)
			line := fmt.Sprintf("- [%s](%s): %s\n", strings.TrimSuffix(path.Base(name), ".md"), name, title[1])
			linesByDirectory[directory] = append(linesByDirectory[directory], line)
		}
	}
	var decisions, bugs string
	for _, directory := range slices.Sorted(maps.Keys(linesByDirectory)) {
		section := "\n## " + directory + "\n\n" + strings.Join(linesByDirectory[directory], "")
		if isWithin(directory, "bugs") {
			bugs += section
		} else {
			decisions += section
		}
	}
	return journalIntroduction + decisions + bugs
}

func TestIndexListsTheWholeJournal(t *testing.T) {
	directory := filepath.Join(moduleRoot, "journal")
	pages := readFiles(t, os.DirFS(directory), ".md")
	expected := formatJournalIndex(t, pages)
	if *rewritesIndex {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "README.md"), []byte(expected), 0o600))
		return
	}
	require.True(t, expected == pages["README.md"], "journal/README.md is outdated; pass -rewrite-index")
}

var (
	issueRowPattern  = regexp.MustCompile("(?m)^\\| (`[^|]+) \\|")
	issueNamePattern = regexp.MustCompile("`([a-z0-9-]+)`")
	failurePattern   = regexp.MustCompile(`knownbug\.ExpectFailure\([\w.]+,\s+"([a-z0-9-]+)"`)
	testNamePattern  = regexp.MustCompile("`((?:Test|Fuzz)[A-Z]\\w+)`")
)

func joinSources(t *testing.T) string {
	return strings.Join(slices.Collect(maps.Values(readFiles(t, os.DirFS(moduleRoot), "_test.go"))), "\n")
}

func TestKnownIssuesMatchTheExpectedFailures(t *testing.T) {
	page, err := os.ReadFile(filepath.Join(moduleRoot, "README.md"))
	require.NoError(t, err)
	_, page, _ = bytes.Cut(page, []byte("\n## Known issues\n"))
	sources := joinSources(t)
	var problems []string
	for _, row := range issueRowPattern.FindAllStringSubmatch(string(page), -1) {
		for _, name := range issueNamePattern.FindAllStringSubmatch(row[1], -1) {
			if !strings.Contains(sources, `"`+name[1]+`"`) {
				problems = append(problems, name[1]+" has no test")
			}
		}
	}
	for _, name := range failurePattern.FindAllStringSubmatch(sources, -1) {
		if !strings.Contains(string(page), "`"+name[1]+"`") {
			problems = append(problems, name[1]+" has no row")
		}
	}
	require.Zero(t, len(problems), strings.Join(problems, "\n"))
}

func TestTestsThatTheManualNamesExist(t *testing.T) {
	sources := joinSources(t)
	var missingNames []string
	for pageName, page := range readFiles(t, os.DirFS(filepath.Join(moduleRoot, "docs")), ".md") {
		for _, name := range testNamePattern.FindAllStringSubmatch(page, -1) {
			if !strings.Contains(sources, "func "+name[1]+"(") {
				missingNames = append(missingNames, pageName+": "+name[1])
			}
		}
	}
	require.Zero(t, len(missingNames), strings.Join(missingNames, "\n"))
}
