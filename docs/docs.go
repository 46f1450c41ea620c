// Package docs holds the pages that the program itself reads.
package docs

import _ "embed" // for the pages

// Metrics is metrics.md, whose tables give each metric its help text.
//
//go:embed metrics.md
var Metrics string
