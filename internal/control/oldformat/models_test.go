package oldformat

import (
	"reflect"
	"testing"

	"larkspur/internal/base/catalog"
)

func TestAClusterWithoutAListGetsOneOpenModelWithItsMachinesRating(t *testing.T) {
	const parts = `"settings":{"sole_model":"shop"},"rating":{"qps":50,"machines_qps":80,"healthy":{"cpu":2}}`
	for _, saved := range []string{`{` + parts + `}`, `{"config":{` + parts + `}}`} {
		settings, rating := Parts([]byte(saved))
		models := Models(settings, nil, &catalog.Catalog{Features: 16})
		if len(models) != 1 || !models[0].Open() || models[0].Name != "shop" || models[0].Features != 16 {
			t.Errorf("%s has the models %+v", saved, models)
		}
		if r := PoolRatings(rating, models)[""]; r.QPS != 80 || r.MachinesQPS != 0 || r.Healthy["cpu"] != 2 {
			t.Errorf("%s has the rating %+v", saved, r)
		}
	}
	if settings, rating := Parts([]byte(`{"reason":"1 cpu up"}`)); settings != nil || rating != nil {
		t.Errorf("a change of machines has the settings %s and the rating %s", settings, rating)
	}
}

func TestCopiesOfOneOfferGetTheHigherOfTheirPrices(t *testing.T) {
	got := Types([]catalog.Type{
		{Name: "ads/1:cpu", Price: 7}, {Name: "cpu", Price: 5}, {Name: "ads/1:gpu", Price: 9, InstanceTypes: []string{"g5.xlarge"}}, {Name: "gpu", Price: 8},
	})
	want := []catalog.Type{
		{Name: "cpu", Price: 7}, {Name: "gpu", Price: 8}, {Name: "ads/1:cpu", Price: 7}, {Name: "ads/1:gpu", Price: 9, InstanceTypes: []string{"g5.xlarge"}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the types are %+v", got)
	}
}

func TestAHaltKeepsTheTypesOfItsLostVersion(t *testing.T) {
	got := TypesOfLoss([]byte(`{"loss":{"limits":{"types":[{"name":"cpu","price":5}]}}}`)).Apply(nil)
	if !reflect.DeepEqual(got, []catalog.Type{{Name: "cpu", Price: 5}}) {
		t.Errorf("the types are %+v", got)
	}
}
