// Package larkspur holds the reference catalogs and scenarios that are built into the binary.
package larkspur

import "embed"

// Builtin has the folders catalogs and scenarios.
//
//go:embed catalogs scenarios
var Builtin embed.FS
