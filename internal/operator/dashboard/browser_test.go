package dashboard

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/browsertest"
)

func TestPageInABrowser(t *testing.T) {
	page := browsertest.Open(t)
	c := newLargeCluster(t)
	c.playSales()
	handler := c.dashboard.newHandler()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'") // As package httpserver sets it.
		handler.ServeHTTP(writer, request)
	}))
	defer server.Close()
	page.Navigate(server.URL, 1400)
	page.WaitForText("#unhealthy", "node-7-2: down, group 120 has no leader")
	page.SaveScreenshot("dashboard")

	// Keys are text, and show where they differ.
	require.Equal(t, "Hollowbrook", page.Evaluate("document.title"))
	for _, text := range []string{`<img src=x onerror="document.title='injected'">\xff`, "xleft", "xright", "/floor"} {
		page.WaitForText("#hot-keys", text)
	}
	page.WaitForText("#groups", fmt.Sprint(saleGroup, "\n199%"))
	page.WaitForText("#groups", fmt.Sprint(silentGroup, "\n?"))
	page.WaitForText("#handoffs", "2 B")
	page.WaitForText("#decisions", "to group 43\nevent/10009/seat/2 to event/10009/seat/3")

	// Decisions have a count, filters and pages.
	page.WaitForText("#decisions-count", "3")
	page.Evaluate(`actions.value = ""; actions.dispatchEvent(new Event("change"))`)
	page.WaitForText("#decisions-count", "1 to 50 of 300")
	page.Click("#older")
	page.WaitForText("#decisions-count", "51 to 100 of 300")

	// A search finds the key's route and group, and selects its decisions.
	page.Type("#key", "event/10009/seat/3\r")
	page.WaitForText("#explanation", "event/10009 to event/10010\ngroup\n41")
	page.WaitUntil(`document.querySelectorAll("#decisions tr").length === 2`)

	// A selection stays while the figures change.
	page.Evaluate(`getSelection().selectAllChildren(document.querySelector("#hot-keys span.key"))`)
	selected := page.Evaluate("String(getSelection())")
	require.NotEmpty(t, selected)
	c.addSample(newSample(9, "newer/"), nil)
	page.WaitForText("#hot-keys-count", "not updated")
	require.Equal(t, selected, page.Evaluate("String(getSelection())"))
	page.Evaluate("getSelection().removeAllRanges()")
	page.WaitForText("#hot-keys", "newer/")
	c.playSecond(func(*pb.LoadWindow) {})

	// An overload links to its period. Nothing is cut off in a narrow window.
	page.Resize(800)
	page.Click("#overloads tr:last-child a")
	page.WaitUntil(`location.hash.includes("end_ms") && !period.textContent.includes("now")`)
	page.WaitUntil(`[document.documentElement, ...document.querySelectorAll("section, .scroll")]
		.every((element) => element.scrollWidth <= element.clientWidth)`)
	page.SaveScreenshot("dashboard-narrow")

	// The age of old figures is in view at any scroll position.
	c.setFailure(errors.New("nothing listens"))
	c.addSample(&pb.LoadSample{DurationMs: 30_000}, nil)
	page.WaitForText("#error", "The catalog has no leader that answers: nothing listens")
	server.Close()
	page.Evaluate("scrollTo(0, document.body.scrollHeight)")
	page.WaitForText("#error", "s old. This catalog node does not answer.")
	top, err := strconv.ParseFloat(page.Evaluate("error.getBoundingClientRect().top"), 64)
	require.NoError(t, err)
	require.True(t, top >= 0 && top < 200, "the banner is at %g px", top)
	require.NotEqual(t, "0", page.Evaluate("scrollY"))
}
