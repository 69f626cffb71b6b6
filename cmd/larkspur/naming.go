package main

import (
	"cmp"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/worker/oipbackend"
)

// nameVersion returns the version that a machine with one model runs, and the names for its server. That version fills the type's
// command and URL. Answers name it only if it reaches the server that way, or if the operator has given it to this worker.
// ordered is zero unless a cloud or --runs gives a version, described is the catalog's, and own says that no cloud rented the machine.
func (c *workerCmd) nameVersion(t *catalog.Type, ordered, described catalog.ModelID, own bool) (catalog.ModelID, oipbackend.Names) {
	runs := cmp.Or(ordered, catalog.ModelID{Model: described.Model, Version: cmp.Or(c.ModelVersion, described.Version)})
	names := c.names(runs.Version)
	picksVersion := func(word string) bool { return strings.Contains(word, catalog.VersionPlace) }
	isOrdered := ordered != catalog.ModelID{}
	switch {
	case picksVersion(t.ModelURL):
		names = names.For(runs, t.ModelURL)
	case slices.ContainsFunc(t.Start, picksVersion), picksVersion(c.Catalog), c.podPicksVersion:
		names.Basis = oipbackend.LoadedByName
	case c.ModelVersion == runs.Version, isOrdered && own:
		names.Basis = oipbackend.OperatorsWord
	case isOrdered, len(t.Start) > 0: // the server is the same whichever version was asked for
		names.Basis = oipbackend.Unproven
	default:
		names.Version, names.Described = "", described
	}
	return runs, names
}
