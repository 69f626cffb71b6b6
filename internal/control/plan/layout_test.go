package plan

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

// Cut into 8 cells, this pool served half of its rating: a lone huge machine spends half of each deadline filling its batch.
func TestHugeMachinesShareACell(t *testing.T) {
	const ms = time.Millisecond
	r := Request{
		Dispatchers: 64,
		Catalog: &catalog.Catalog{Types: []catalog.Type{
			{Name: "huge", Slots: 1, Curve: catalog.Curve{{Products: 100, Time: 25 * ms}, {Products: 81920, Time: 55 * ms}}},
			{Name: "small", Slots: 1, Curve: catalog.Curve{{Products: 10, Time: 3 * ms}, {Products: 1000, Time: 84 * ms}}},
		}},
		Workload: &catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: 60 * ms, Sizes: []catalog.Size{{Products: 250, Weight: 1}}}}},
	}
	if got := Arrange(r, Pool{"huge": 4, "small": 260}).Cells; got != 1 {
		t.Errorf("with the huge machines: %d cells, want 1", got)
	}
	if got := Arrange(r, Pool{"small": 260}).Cells; got != 8 {
		t.Errorf("without them: %d cells, want 8", got)
	}
}

func TestMoreBatchesForTheSameQueriesTakeMoreDispatchers(t *testing.T) {
	dispatchers := func(products int) int {
		curve := catalog.Curve{{Products: 1, Time: 40 * time.Millisecond}, {Products: products, Time: 40 * time.Millisecond}}
		r := Request{
			Catalog:  &catalog.Catalog{Types: []catalog.Type{{Name: "box", Slots: 1, Curve: curve}}},
			Workload: &catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: time.Second, Sizes: []catalog.Size{{Products: 100, Weight: 1}}}}},
		}
		return Arrange(r, Pool{"box": 800_000 / products}).Dispatchers // 200,000 queries a second
	}
	if few, many := dispatchers(4000), dispatchers(100); few != 6 || many != 12 {
		t.Errorf("%d dispatchers for 5,000 batches a second and %d for 200,000, want 6 and 12", few, many)
	}
}

// One cell of 28,000 queries a second for 100 models filled a core, where the plan had expected a third of one.
func TestGoClientsOfManyModelsGetMoreCellsAndAsManyInEachZone(t *testing.T) {
	cells := func(models int) int {
		r := boxes(1000, 200, 0)
		r.Sharing = SharingOf(slices.Repeat([]SharedModel{{Load: 1}}, models))
		box := r.Catalog.Types[0]
		r.Catalog.Types = nil
		pool := Pool{}
		for _, zone := range []string{"a", "b", "c"} {
			box.Name, box.Zone = "box/"+zone, zone
			r.Catalog.Types, pool[box.Name] = append(r.Catalog.Types, box), 19
		}
		return Arrange(r, pool).Cells
	}
	if one, many := cells(1), cells(10); one != 1 || many != 3 {
		t.Errorf("%d cells for one model and %d for ten, want 1 and 3", one, many)
	}
}
