// Package browsertest drives a page in headless Chromium. Without Chromium on PATH, it skips the test.
//
// Set HOLLOWBROOK_SCREENSHOTS to a directory to see the pages.
package browsertest

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const (
	windowHeight = 900
	waitTimeout  = time.Minute
)

// Page is one tab. Its methods fail the test on any error, and so does an uncaught exception of the page.
type Page struct {
	t   *testing.T
	ctx context.Context
}

// Open starts a browser, which ends with the test.
func Open(t *testing.T) *Page {
	browser := suite.RequireProgram(t, "chromium")
	options := append([]chromedp.ExecAllocatorOption{
		chromedp.ExecPath(browser), chromedp.DisableGPU, chromedp.WSURLReadTimeout(waitTimeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
	}, chromedp.DefaultExecAllocatorOptions[:]...)
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	require.NoError(t, chromedp.Do(ctx))
	require.NoError(t, chromedp.Listen(ctx, func(event any) {
		if thrown, isException := event.(*runtime.EventExceptionThrown); isException {
			t.Errorf("the page has an uncaught exception: %v", thrown.ExceptionDetails)
		}
	}))
	return &Page{t, ctx}
}

func runAction[Result any](p *Page, action chromedp.Action[Result]) Result {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, waitTimeout)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	require.NoError(p.t, err)
	return result
}

// Navigate loads address in a window of width pixels.
func (p *Page) Navigate(address string, width int64) {
	p.Resize(width)
	runAction(p, chromedp.Navigate(address))
}

// Resize sets the window's width in pixels.
func (p *Page) Resize(width int64) { runAction(p, chromedp.EmulateViewport(width, windowHeight)) }

// Click activates the first element that matches selector.
func (p *Page) Click(selector string) { p.Evaluate(selectElement(selector) + ".click()") }

// Type sends text as key presses to the first element that matches selector.
func (p *Page) Type(selector, text string) {
	runAction(p, chromedp.SendKeys(chromedp.CSS(selector), text))
}

// Evaluate runs script, and returns the value of its last statement as text.
func (p *Page) Evaluate(script string) string {
	p.t.Helper()
	return fmt.Sprint(runAction(p, chromedp.Evaluate[any](script)))
}

// WaitUntil waits until the expression condition is true.
func (p *Page) WaitUntil(condition string) {
	p.t.Helper()
	for deadline := time.Now().Add(waitTimeout); p.Evaluate(condition) != "true"; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatalf("timeout while waiting for %s in:\n%.3000s", condition, p.Evaluate("document.body.innerText"))
		}
	}
}

// WaitForText waits until the first element that matches selector shows text.
func (p *Page) WaitForText(selector, text string) {
	p.t.Helper()
	p.WaitUntil(fmt.Sprintf("%s?.innerText.includes(%s)", selectElement(selector), quoteText(text)))
}

// SaveScreenshot writes the whole page to name.png, if HOLLOWBROOK_SCREENSHOTS is set.
func (p *Page) SaveScreenshot(name string) {
	if directory := os.Getenv("HOLLOWBROOK_SCREENSHOTS"); directory != "" {
		image := runAction(p, chromedp.FullScreenshot(100))
		require.NoError(p.t, os.WriteFile(filepath.Join(directory, name+".png"), image, 0o600))
	}
}

func selectElement(selector string) string {
	return "document.querySelector(" + quoteText(selector) + ")"
}

func quoteText(text string) string {
	quoted, _ := json.Marshal(text) // Text always encodes.
	return string(quoted)
}
