package lint

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	codePattern        = regexp.MustCompile("(?s)```.*?```")
	inlineCodePattern  = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s:]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\w\- ]`)
)

// readFiles returns the text of each file that has the suffix, outside hidden directories and build output.
func readFiles(t *testing.T, root fs.FS, suffix string) map[string]string {
	texts := map[string]string{}
	require.NoError(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (strings.HasPrefix(entry.Name(), ".") || name == "dist"):
			return fs.SkipDir
		case strings.HasSuffix(name, suffix):
			text, err := fs.ReadFile(root, name)
			texts[name] = string(text)
			return err
		}
		return nil
	}))
	return texts
}

func listAnchors(page string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(page, ""), -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

// listBrokenLinks returns the relative links of the Markdown files whose file or heading does not exist. The
// journal describes earlier states of the project, so only its links within itself must stay valid.
func listBrokenLinks(t *testing.T, root fs.FS) (brokenLinks []string) {
	pages := readFiles(t, root, ".md")
	for name, page := range pages {
		prose := inlineCodePattern.ReplaceAllString(codePattern.ReplaceAllString(page, ""), "")
		for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
			file, anchor, _ := strings.Cut(match[1], "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if isWithin(name, "journal") && !isWithin(target, "journal") {
				continue
			}
			_, err := fs.Stat(root, target)
			if err != nil || (anchor != "" && !slices.Contains(listAnchors(pages[target]), anchor)) {
				brokenLinks = append(brokenLinks, name+": "+match[1])
			}
		}
	}
	slices.Sort(brokenLinks)
	return brokenLinks
}

func TestLinksOfDocumentsAreValid(t *testing.T) {
	brokenLinks := listBrokenLinks(t, os.DirFS(moduleRoot))
	require.Zero(t, len(brokenLinks), strings.Join(brokenLinks, "\n"))
}

func TestListBrokenLinksFindsMissingFilesAndHeadings(t *testing.T) {
	root := fstest.MapFS{
		"a.md":      {Data: []byte("[1](docs/b.md#the-go-client) [2](docs/b.md#other) [3](c.md) `x[4](y)`")},
		"docs/b.md": {Data: []byte("## The `Go` client\n[5](../a.md) [6](https://example.com/d.md)")},
	}
	require.Equal(t, []string{"a.md: c.md", "a.md: docs/b.md#other"}, listBrokenLinks(t, root))
}
