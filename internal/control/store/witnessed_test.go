package store

import (
	"testing"

	"larkspur/internal/base/catalog"
)

func TestOnlyARiseOfAPriceThatTheCloudDoesNotEnforceTightensTheLimits(t *testing.T) {
	offering := func(price catalog.Money, spot bool) *Settings {
		return &Settings{Catalog: catalog.Catalog{Types: []catalog.Type{{Name: "box", InstanceTypes: []string{"a"}, Price: price, Preemptible: spot}}}}
	}
	dropped := &Settings{DroppedPrices: uncappedPrices(offering(2, false).Catalog.Types)}
	for name, c := range map[string]struct {
		was, is *Settings
		want    bool
	}{
		"a rise":                     {offering(2, false), offering(3, false), true},
		"a fall":                     {offering(2, false), offering(1, false), false},
		"a higher spot cap":          {offering(2, true), offering(3, true), false},
		"a new offer":                {new(Settings), offering(3, false), false},
		"an offer that comes dearer": {dropped, offering(3, false), true},
	} {
		if got := tightens(c.was, c.is, []string{CatalogSetting}); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
