package catalog_test

import (
	"testing"

	"larkspur/internal/base/catalog"
)

func TestACatalogThatNamesAModelServerIsARealModels(t *testing.T) {
	for server, want := range map[string]bool{"": false, ", start: [serve]": true, `, model_url: "http://localhost/v2/models/m"`: true} {
		c, err := catalog.Parse("c", []byte("{name: c, types: [{name: a, usd_per_hour: 1, curve: [[10, 1]]}, {name: b, usd_per_hour: 2, curve: [[10, 1]]"+server+"}]}"))
		if err != nil || c.Real != want {
			t.Errorf("with %q: %+v, %v", server, c, err)
		}
	}
}
