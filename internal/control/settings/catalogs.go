package settings

import (
	"slices"
	"sync"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/store"
)

// ReadCatalog reads the catalog that v holds, or names.
func ReadCatalog(v input.Value) catalog.Catalog {
	if v.IsMapping() {
		return catalog.ReadValue(v)
	}
	c, err := catalog.ReadNear(v.File(), v.Text())
	if err != nil {
		v.Failf("%w", err)
		return catalog.Catalog{}
	}
	return *c
}

// readOwnCatalog reads the catalog of one model or version. Simulated machines never serve beside real ones, so one real
// catalog makes the whole cluster real.
func (s *Cluster) readOwnCatalog(v input.Value) catalog.Catalog {
	c := ReadCatalog(v)
	s.Catalog.Real = s.Catalog.Real || c.Real
	s.BuiltInCatalogs = s.BuiltInCatalogs && isBuiltIn(c)
	return c
}

// isBuiltIn reports whether a catalog says exactly what a built-in one says. So catalogs/larkspur.yaml in a clone is built in too.
func isBuiltIn(c catalog.Catalog) bool {
	return slices.ContainsFunc(builtInCatalogs(), func(b catalog.Catalog) bool { return b.Name == c.Name && manifest.Same(b, c) })
}

// HasBuiltInCatalog reports whether a running cluster's catalog is a built-in one, unchanged, and no model or version has another.
func HasBuiltInCatalog(s *store.Settings) bool {
	c := s.Describe()
	isOwn := func(v manifest.Version) bool { return v.Catalog != &c.Catalog }
	hasOwn := func(m manifest.Model) bool { return slices.ContainsFunc(c.VersionsOf(&m), isOwn) }
	return isBuiltIn(c.Catalog) && !slices.ContainsFunc(c.Models, hasOwn)
}

var builtInCatalogs = sync.OnceValue(func() (all []catalog.Catalog) {
	noDisk := input.Remote("", nil) // a file in the working folder may have a built-in one's name
	for _, name := range input.Builtins("catalogs") {
		if c, err := catalog.ReadNear(noDisk, name); err == nil {
			all = append(all, *c)
		}
	}
	return all
})
