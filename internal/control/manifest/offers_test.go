package manifest

import (
	"reflect"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/lab/known"
)

// Every offer of the last file, the cluster and the new file, in the cluster's catalog and in a model's.
func TestAMergeNeverGivesAPriceToAnotherOffer(t *testing.T) {
	var offers []catalog.Type
	for i := range 12 {
		offers = append(offers, catalog.Type{Name: "box", Preemptible: i%2 == 0, InstanceTypes: []string{"a", "b"}[i/2%2:][:1], Price: catalog.Money(1 + i/4)})
	}
	for path, ofModel := range map[string]bool{"catalog.types.box.": false, "models.m.catalog.types.box.": true} {
		with := func(offer int) *Cluster {
			own := catalog.Catalog{Types: offers[offer : offer+1]}
			if ofModel {
				return &Cluster{Models: []Model{{Name: "m", Weights: Weights{"1": 1}, Catalog: &own}}}
			}
			return &Cluster{Catalog: own}
		}
		n := len(offers)
		for i := range n * n * n {
			last, live, file := i%n, i/n%n, i/n/n
			want, conflict := live, last != live && last != file && live != file
			if last == live {
				want = file
			}
			target, report := Merge(with(last).Fields(), with(live), with(file), nil)
			if conflict != (len(report.Refused) > 0) || !reflect.DeepEqual(target.Fields(), with(want).Fields()) {
				t.Fatalf("from %+v, %+v and %+v came %s, with %+v", offers[last], offers[live], offers[file], show(target.Fields()), report)
			}
			for _, key := range []string{"usd_per_hour", "preemptible", "instance_types"} {
				target, report = Merge(with(last).Fields(), with(live), with(file), []string{path + key})
				if len(report.Refused) > 0 || !reflect.DeepEqual(target.Fields(), with(file).Fields()) {
					t.Fatalf("overwriting %s with %+v gave %s, with %+v", key, offers[file], show(target.Fields()), report)
				}
			}
		}
	}
}

// The cluster fills in the instance types of a catalog that names none.
func TestAFileRaisesThePriceOfATypeWhoseInstanceTypesItLeavesOut(t *testing.T) {
	with := func(price catalog.Money, instanceTypes ...string) *Cluster {
		own := catalog.Catalog{Types: []catalog.Type{{Name: "box", InstanceTypes: instanceTypes, Price: price}}}
		return &Cluster{Models: []Model{{Name: "m", Weights: Weights{"1": 1}, Catalog: &own}}}
	}
	target, report := Merge(with(2).Fields(), with(2, "a"), with(4), nil)
	if len(report.Refused) > 0 || !reflect.DeepEqual(target.Fields(), with(4, "a").Fields()) {
		t.Errorf("it gave %s, with %+v", show(target.Fields()), report)
	}
	_, report = Merge(with(2).Fields(), with(3, "a"), with(4), nil)
	if len(report.Refused) == 0 {
		t.Errorf("it overwrites a command's price: %+v", report)
	}
}

func TestKnownIssueAFileLowersThePriceOfATypeWhoseInstanceTypesItLeavesOut(t *testing.T) {
	known.Issue(t, "the instance types that the cluster filled in look like a command's")
	with := func(price catalog.Money, instanceTypes ...string) *Cluster {
		return &Cluster{Catalog: catalog.Catalog{Types: []catalog.Type{{Name: "box", InstanceTypes: instanceTypes, Price: price}}}}
	}
	if _, report := Merge(with(2).Fields(), with(2, "a"), with(1), nil); len(report.Refused) > 0 {
		t.Errorf("it is refused: %+v", report)
	}
}
