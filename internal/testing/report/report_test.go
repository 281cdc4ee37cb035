package report

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

func TestPageIsSelfContainedAndKeepsMarkupInert(t *testing.T) {
	const markup = "</script><img src=x>"
	document := result.NewDocument(&scenario.Scenario{Name: markup, Duration: time.Second})
	document.Streams = append(document.Streams, result.NewSeries(markup, time.Second, time.Second).Summarize())
	document.AddDecision(admin.Decision{Action: "split", Detail: markup, Span: admin.NewSpan(keyspace.Span{Start: []byte(markup + "\xff")})}, 0)
	var page strings.Builder
	require.NoError(t, Write(&page, document))
	require.NotContains(t, page.String(), "<img")
	require.Contains(t, page.String(), `&lt;/script&gt;&lt;img src=x&gt;\xff`)
	require.Contains(t, page.String(), "var uPlot=")
	require.NotRegexp(t, `<(script|link)[^>]*(src|href)=`, page.String())
}
