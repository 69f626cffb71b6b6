package limits

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// history is one cluster's state. A copy of it is a backup.
type history struct {
	Limits
	tenants config.Tenants
}

// issue gives a tenant a token, or with none revokes it.
func (h *history) issue(name, token string, at Stamp) {
	next := config.Tenants{{Name: config.DefaultTenant}}
	for _, t := range h.tenants {
		if t.Name != name && t.Name != config.DefaultTenant {
			next = append(next, t)
		}
	}
	if token != "" {
		next = append(next, config.Tenant{Name: name, TokenHash: token})
	}
	h.NoteTenants(h.tenants, next, at)
	h.tenants = next
}

func (h *history) honours(token string) bool {
	return slices.ContainsFunc(h.tenants, func(t config.Tenant) bool { return t.TokenHash == token })
}

func (h *history) restoreBeside(witnesses ...history) {
	for _, w := range witnesses {
		h.Merge(w.Limits)
	}
	h.tenants, _ = h.Enforce(h.tenants)
}

// Operators speak on branches that know nothing of each other.
func TestAnyOrderOfWitnessesKeepsJustTheLatestWords(t *testing.T) {
	for seed := range uint64(500) {
		draw, all := rand.New(rand.NewPCG(seed, 1)), []history{{}}
		var budget catalog.Money
		latest := map[string]string{}
		for step := range uint64(20) {
			h, at := all[draw.IntN(len(all))], Stamp{Epoch: step + 1, Version: draw.Uint64N(100)}
			switch name := fmt.Sprint("t", draw.IntN(3)); draw.IntN(4) {
			case 0:
				budget = catalog.Money(draw.IntN(10))
				h.Budget = Budget{Amount: budget, Stamp: at}
			case 1:
				if h.tenants.Index(name) >= 0 {
					latest[name] = ""
					h.issue(name, "", at)
				}
			default:
				latest[name] = fmt.Sprint("token", step)
				h.issue(name, latest[name], at)
			}
			all = append(all, h)
		}
		source := all[draw.IntN(len(all))]
		one, other := source, source
		one.restoreBeside(all...)
		draw.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		other.restoreBeside(slices.Concat(all, all)...)
		if one.Budget.Amount != budget || one.Budget != other.Budget || !reflect.DeepEqual(one.Tenants, other.Tenants) {
			t.Fatalf("seed %d: the latest budget is %d, and the restores have %+v and %+v", seed, budget, one, other)
		}
		for _, x := range source.tenants {
			if x.TokenHash != "" && one.honours(x.TokenHash) != (x.TokenHash == latest[x.Name]) {
				t.Fatalf("seed %d: of %+v, %+v is left, and the latest tokens are %v", seed, source.tenants, one.tenants, latest)
			}
		}
	}
}

func TestATokenStaysVoidThoughAClockWasBehind(t *testing.T) {
	var backup history
	backup.issue("web", "first", Stamp{Epoch: 9})
	later := backup
	later.issue("web", "second", Stamp{Epoch: 2})
	backup.restoreBeside(later)
	if backup.honours("first") {
		t.Error("the first token works again")
	}
}

func TestATokenStaysVoidLongAfterItHasLeftTheList(t *testing.T) {
	var backup history
	backup.issue("web", "first", Stamp{Version: 1})
	later := backup
	for i := range uint64(2 * maxVoid) {
		later.issue("web", fmt.Sprint("token", i), Stamp{Version: 2 + i})
	}
	if later.IsVoid("first") || len(later.Void) != maxVoid {
		t.Fatalf("the list has %d tokens", len(later.Void))
	}
	backup.restoreBeside(later)
	if backup.honours("first") {
		t.Error("the first token works again")
	}
}
