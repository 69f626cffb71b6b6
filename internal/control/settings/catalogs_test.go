package settings

import (
	"testing"

	"larkspur/internal/base/input"
)

func TestOnlyUnchangedBuiltInCatalogsAskForSimulatedMachines(t *testing.T) {
	const rest = "name: s\nbudget_usd_per_hour: 100\ndemand_qps: 10\nclasses: [{name: c, share: 1, deadline: 1s, sizes: [[10, 1]]}]\n"
	const own = "{name: larkspur, types: [{name: small, usd_per_hour: 1, curve: [[10, 1]]}]}"
	for text, want := range map[string]bool{
		"catalog: larkspur":                                                                   true,
		"catalog: ../../../catalogs/larkspur.yaml":                                            true,
		"catalog: " + own:                                                                     false,
		"catalog: larkspur\nmodels: [{name: a, catalog: fast}]":                               true,
		"catalog: larkspur\nmodels: [{name: a, catalog: " + own + "}]":                        false,
		"catalog: larkspur\nmodels: [{name: a, versions: [{name: 1, catalog: " + own + "}]}]": false,
	} {
		var s Cluster
		if err := input.ReadYAML(input.Bytes("shop.yaml", []byte(rest+text)), s.ReadValue); err != nil || s.BuiltInCatalogs != want {
			t.Errorf("%s: built in is %v, %v", text, s.BuiltInCatalogs, err)
		}
		if got := HasBuiltInCatalog(new(s.FirstVersion("", nil))); got != (want && len(s.OwnModels) == 0) {
			t.Errorf("%s: once saved, built in is %v", text, got)
		}
	}
}
