package report

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/testing/browsertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

func TestPageIsSelfContainedAndKeepsMarkupInert(t *testing.T) {
	const markup = "</script><img src=x>"
	document := result.NewDocument(&scenario.Scenario{Name: markup, Duration: time.Second})
	document.Streams = append(document.Streams, result.NewSeries(markup, time.Second, time.Second).Summarize())
	span := documents.NewSpan(keyspace.Span{Start: []byte(markup + "\xff")})
	document.AddDecision(documents.Decision{Action: "split", Detail: markup, Span: span}, 0)
	var page strings.Builder
	require.NoError(t, Write(&page, document))
	require.NotContains(t, page.String(), "<img")
	require.Contains(t, page.String(), `\u003c/script\u003e\u003cimg src=x\u003e\\xff`)
	require.Contains(t, page.String(), "var uPlot=")
	require.NotRegexp(t, `<(script|link)[^>]*(src|href)=`, page.String())
}

func TestVerdict(t *testing.T) {
	document := &result.Document{Streams: []result.Stream{{Seconds: []result.Second{{}, {Second: 1}}}}}
	require.Equal(t, verdict{"clean", "Every second was clean. Answers were not checked."}, newVerdict(document))
	document.Interrupted = true
	require.Equal(t, "degraded", newVerdict(document).Class)
	document.Check = checker.NewReport()
	document.Streams[0].Counts = result.Counts{Scheduled: 2000, Failed: 3}
	document.Streams[0].Seconds[1].Failed = 3
	expected := verdict{"degraded", "Not clean in 1 second: 3 of 2,000 operations failed. The check passed."}
	require.Equal(t, expected, newVerdict(document))
	document.Streams[0].Failed = 0
	document.Streams[0].Seconds[1] = result.Second{Second: 1, P99Ms: 212}
	require.Contains(t, newVerdict(document).Text, "the 99th percentile of latency reached 212 ms (limit 50 ms)")
}

func TestLongRunInABrowser(t *testing.T) {
	page := browsertest.Open(t)
	document := result.NewDocument(&scenario.Scenario{Name: "chaos", Duration: time.Minute})
	document.StartedAt = time.Date(2030, time.June, 1, 18, 0, 0, 0, time.UTC)
	document.Streams = append(document.Streams, result.NewSeries("sale", time.Minute, time.Second).Summarize())
	document.Check = checker.NewReport()
	document.Check.AddViolation(checker.CheckIncomplete, "an example")
	document.Faults = append(document.Faults, result.Fault{AtS: 20, DurationS: 3, Action: "kill", Process: "node-1-1"})
	for second := range 60 {
		if second >= 20 && second < 30 { // The catalog does not answer.
			continue
		}
		sample := result.LoadSample{AtS: float64(second), Utilization: map[keyspace.GroupID]float64{}}
		for group := range 20 {
			sample.Utilization[keyspace.GroupID(group+1)] = float64(group*second) / 1000
		}
		if second == 30 { // The first window of a new leader.
			sample.Utilization[20] = 34
		}
		document.GroupLoad = append(document.GroupLoad, sample)
	}
	piece := documents.NewRoute(keyspace.Route{Span: keyspace.Span{Start: []byte("<b>a"), End: []byte("b")}, Group: 7})
	for index := range 1050 {
		decision := documents.Decision{Action: "split", Reason: "overload", Count: 1, Pieces: []documents.Route{piece, piece}}
		document.AddDecision(decision, time.Duration(index)*50*time.Millisecond)
	}
	path := filepath.Join(t.TempDir(), "report.html")
	require.NoError(t, WriteFile(path, document))

	page.Navigate("file://"+path, 1200)
	page.WaitForText("h1", "2030-06-01 18:00 UTC")
	page.WaitForText("#verdict.failed", "The check FAILED with 1 violation.")
	page.WaitForText("#groups", "group 20")
	page.WaitForText("#groups", "busiest of the other 13")
	page.WaitForText("#decisions", "[<b>a, b) on group 7")
	page.WaitUntil("faults.getBoundingClientRect().top < decisions.getBoundingClientRect().top")
	for range 10 {
		page.Click("#later")
	}
	page.WaitForText("#decision-count", "1001 to 1050 of 1050")
	page.SaveScreenshot("report")

	gapTimes := page.Evaluate("groupChart.data[0].filter((_, index) => groupChart.data[1][index] === null)")
	require.Equal(t, "[24.5]", gapTimes)
	require.Equal(t, "true", page.Evaluate("groupChart.scales.y.max < 300"))
	page.Resize(400)
	page.WaitUntil("document.documentElement.scrollWidth <= 400")
	page.SaveScreenshot("report-narrow")
}
