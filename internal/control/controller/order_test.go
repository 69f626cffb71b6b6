package controller

import (
	"errors"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
)

func TestAnEditNeverUndoesALaterOne(t *testing.T) {
	t.Parallel()
	s := settings(100, 2000)
	price := func(machineType string) edits.Edit {
		return edits.Edit{Prices: map[string]catalog.Money{machineType: 2 * catalog.Dollar}}
	}
	changes := map[string]edits.Edit{
		"budget": {Budget: new(90 * catalog.Dollar)}, "demand": {DemandQPS: new(1500.0)}, "auto": {Auto: true},
		"catalog": {Catalog: &s.Catalog}, "cheap": price("cheap"), "dear": price("dear"), "workload": {Workload: &edits.Declaration{AcceptMix: true}},
	}
	clashes := map[[2]string]bool{{"demand", "auto"}: true, {"catalog", "cheap"}: true, {"catalog", "dear"}: true}
	r := loaded(t, s, 1500)
	for _, first := range sets.Sorted(changes) {
		for _, second := range sets.Sorted(changes) {
			delayed := changes[first]
			delayed.Base = new(r.latest().Number)
			r.change(changes[second])
			if first == second {
				old := r.leading()
				r.nodes[old].Kill()
				r.start(old)
			}
			r.RunFor(6 * time.Second)
			_, err := r.try(delayed, false)
			if first == second || clashes[[2]string{first, second}] || clashes[[2]string{second, first}] {
				r.expect(errors.Is(err, edits.ErrConflict) && !errors.Is(err, edits.ErrInvalid), "%s after %s gave %v", first, second, err)
			} else {
				r.expect(err == nil, "%s after %s gave %v", first, second, err)
			}
		}
	}
	_, err := r.try(edits.Edit{Base: new(r.latest().Number + 100), Auto: true}, false)
	r.expect(errors.Is(err, edits.ErrInvalid), "a base that doesn't exist gave %v", err)
}
