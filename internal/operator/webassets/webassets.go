// Package webassets embeds the chart library of the dashboard and the reports: uPlot 1.6.32,
// unmodified, by Leon Sorokin, under the MIT licence in uPlot.LICENSE.
package webassets

import "embed"

// Files holds uPlot.iife.min.js and uPlot.min.css.
//
//go:embed *.js *.css
var Files embed.FS
