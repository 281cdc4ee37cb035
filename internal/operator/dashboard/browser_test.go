package dashboard

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/browsertest"
)

// serveDashboard starts a server, which ends with the test.
func (c *largeCluster) serveDashboard(t *testing.T) *httptest.Server {
	handler := c.dashboard.newHandler()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'") // As package httpserver sets it.
		handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server
}

func TestPageInABrowser(t *testing.T) {
	page := browsertest.Open(t)
	c := newLargeCluster(t)
	c.playSales()
	server := c.serveDashboard(t)
	page.Navigate(server.URL, 1400)
	page.WaitForText("#unhealthy", "node-7-2: down, group 120 has no leader")
	page.WaitUntil("unhealthy.getBoundingClientRect().bottom < 300")
	page.SaveScreenshot("dashboard")

	// Keys are text, and show where they differ.
	require.Equal(t, "Hollowbrook", page.Evaluate("document.title"))
	for _, text := range []string{`<img src=x onerror="document.title='injected'">\xff`, "xleft", "xright", "/floor"} {
		page.WaitForText("#hot-keys", text)
	}
	page.WaitForText("#groups", fmt.Sprint(saleGroup, "\n199%"))
	page.WaitForText("#groups", fmt.Sprint(silentGroup, "\n?"))
	page.WaitForText("#users", "search\tread\t500\t500\t900\t0\t7\ncheckout\twrite\t120\tunlimited")
	page.WaitForText("#users-count", "2")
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
	page.Resize(400)
	page.WaitUntil(`document.documentElement.scrollWidth <= 400 &&
		[...document.querySelectorAll(".u-over")].every((plot) => plot.clientWidth >= 180)`)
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

func TestTransfersInABrowser(t *testing.T) {
	page := browsertest.Open(t)
	c := newLargeCluster(t)
	c.transfers = []documents.Transfer{
		documents.NewTransfer(documents.TransferRebuild, 30<<30, 400<<20),
		documents.NewTransfer(documents.TransferDrain, 60<<30, 100<<20),
		documents.NewTransfer(documents.TransferRebalance, 3<<40, 0),
	}
	c.transfers[0].Node = "node-7-2"
	c.transfers[0].Group = 7
	c.transfers[1].Group = 9
	c.playSecond(func(*pb.LoadWindow) {})
	page.Navigate(c.serveDashboard(t).URL, 1400)
	page.WaitForText("#transfers", "rebuild\tnode-7-2\t30 GiB\t400 MiB/s\t77 s\n"+
		"drain\tgroup 9\t60 GiB\t100 MiB/s\t10 min\nrebalance\tthe cluster\t3 TiB\t0 B/s\tno recent progress")
	page.SaveScreenshot("dashboard-transfers")
	page.Resize(400)
	page.WaitUntil("document.documentElement.scrollWidth <= 400")

	c.transfers = nil
	c.playSecond(func(*pb.LoadWindow) {})
	page.WaitUntil(`document.getElementById("active-transfers").offsetHeight === 0`)
}

func TestKeysInABrowser(t *testing.T) {
	page := browsertest.Open(t)
	c := newLargeCluster(t)
	for index, bounds := range [][2]string{{hotKeys[4], hotKeys[5]}, {"seat", "seat  "}} {
		c.decisions = append(c.decisions, documents.Decision{
			Sequence: uint64(index + 1), Time: c.now, Action: "move",
			Span: documents.NewSpan(keyspace.Span{Start: []byte(bounds[0]), End: []byte(bounds[1])}),
		})
	}
	c.addSample(newSample(0.5, "first/"), nil)
	page.Navigate(c.serveDashboard(t).URL, 1400)

	// The bounds of a span show where they differ.
	for _, text := range []string{"xlefty", "xrighty", `seat to seat\x20\x20`} {
		page.WaitForText("#decisions", text)
	}

	// An invalid key gets a message, and the page keeps updating.
	page.Type("#key", `DOMAIN\user`+"\r")
	page.WaitForText("#explanation", `write a backslash as \\`)
	c.addSample(newSample(0.6, "second/"), nil)
	page.WaitForText("#hot-keys", "second/")
	page.WaitForText("#age", "up to date")

	// The facts beside an open key stay current.
	page.Evaluate(`location.hash = "key=event/00001/" + "k".repeat(200)`)
	page.WaitForText("#explanation", "leader\nnode-1")
	page.Click("#explanation summary")
	c.setLeader("node-2")
	page.WaitForText("#explanation", "leader\nnode-2")
	page.WaitUntil(`explanation.querySelector("details[open]") !== null && !explanation.querySelector(".outdated")`)
}

func TestTimesBeforeMidnightHaveTheirDateInABrowser(t *testing.T) {
	page := browsertest.Open(t)
	c := newLargeCluster(t)
	year, month, day := time.Now().Date()
	c.now = time.Date(year, month, day, 0, 0, -1, 0, time.Local)
	expectedStart := c.now.Format("2 Jan")
	for range 2 {
		c.addSample(newSample(2, "sale/"), nil)
	}
	page.Navigate(c.serveDashboard(t).URL, 1400)
	page.WaitForText("#overloads", "23:59:59\t2 s")
	page.WaitForText("#overloads a", expectedStart)
}
