package main

import (
	"cmp"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/worker/oipbackend"
)

// nameVersion returns the version that a machine with one model runs, and the names for its server. The one version both fills the
// type's command and URL, and names the answers. ordered is zero unless a cloud or --runs gives one, and described is the catalog's.
func (c *workerCmd) nameVersion(t *catalog.Type, ordered, described catalog.ModelID, own bool) (catalog.ModelID, oipbackend.Names) {
	described.Version = cmp.Or(c.ModelVersion, described.Version)
	runs := cmp.Or(ordered, described)
	names := c.names(runs.Version)
	picksVersion := func(word string) bool { return strings.Contains(word, catalog.VersionPlace) }
	isOrdered := ordered != catalog.ModelID{}
	switch {
	case picksVersion(t.ModelURL):
		names = names.For(runs, t.ModelURL)
	case slices.ContainsFunc(t.Start, picksVersion), picksVersion(c.Catalog), c.Pod: // a Pod's template is filled in too
		names.Basis = oipbackend.LoadedByName
	case isOrdered && !own && len(t.Start) > 0: // the command is the same whichever version was ordered
		names.Basis = oipbackend.Assumption
	case isOrdered, c.ModelVersion != "":
		names.Basis = oipbackend.OperatorsWord
	case len(t.Start) > 0:
		names.Basis = oipbackend.Assumption
	default:
		names.Version, names.Default = "", runs.Version
	}
	return runs, names
}
