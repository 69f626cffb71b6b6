package edits

import (
	"cmp"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/store"
)

// shelf holds the models' types outside a draft's catalog. An edit of one version's types copies the whole catalog, so a thousand
// such edits would keep the leader for seconds. With a shelf, each sees only its own model's types and the default model's.
type shelf struct {
	s       *store.Settings
	byModel map[string][]catalog.Type
	prices  map[string]catalog.Money // that the edits so far have set, which hold for the shelved types too
}

// shelve empties the settings' catalog until unshelve is called.
func shelve(s *store.Settings) *shelf {
	sh := &shelf{s, map[string][]catalog.Type{}, map[string]catalog.Money{}}
	sh.put()
	return sh
}

// with calls edit while the catalog has a model's types.
func (sh *shelf) with(model string, edit func()) {
	sh.take(sh.s.Models[0].Name, model)
	before := catalog.Prices(sh.s.Catalog.Types)
	edit()
	for offer, price := range catalog.Prices(sh.s.Catalog.Types) {
		if price != before[offer] {
			sh.prices[offer] = price
		}
	}
	sh.put()
}

func (sh *shelf) unshelve() { sh.take(sets.Sorted(sh.byModel)...) }

func (sh *shelf) put() {
	for _, t := range sh.s.Catalog.Types {
		model := cmp.Or(catalog.ParseModelID(catalog.TagOf(t.Name)).Model, sh.s.Models[0].Name)
		sh.byModel[model] = append(sh.byModel[model], t)
	}
	sh.s.Catalog.Types = nil
}

func (sh *shelf) take(models ...string) {
	c := &sh.s.Catalog
	for _, model := range models {
		c.Types = append(c.Types, sh.byModel[model]...)
		delete(sh.byModel, model)
	}
	slices.SortStableFunc(c.Types, func(a, b catalog.Type) int { return cmp.Compare(catalog.TagOf(a.Name), catalog.TagOf(b.Name)) })
	c.SetPrices(sh.prices)
}
