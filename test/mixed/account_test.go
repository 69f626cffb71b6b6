package mixed

import (
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
)

// word is what the operator has been told is saved, and no restore may undo while it has a witness.
type word struct {
	budget  catalog.Money
	revoked []string // tokens
}

var noWord = word{budget: math.MaxInt64}

// account is what promises 3 and 4 are judged by.
type account struct {
	word
	acknowledged []store.Version // since the latest restore
	latest       store.Version
	hashes       map[uint64]string
	used         map[string]uint64 // by dispatcher
	// askedUnder has the budget under which each machine was last requested.
	askedUnder map[string]catalog.Money
	rents      []cloud.Entry
	running    map[string]bool
	// mayGoBack says that every node may have forgotten the latest versions, whose numbers can then be used again.
	mayGoBack bool
}

func newAccount(budget catalog.Money) account {
	return account{
		word: word{budget: budget}, hashes: map[uint64]string{}, used: map[string]uint64{}, askedUnder: map[string]catalog.Money{}, running: map[string]bool{},
	}
}

func (c *cluster) onSaved(saved *store.Config) {
	v := saved.Version
	if hash, known := c.hashes[v.Number]; known && (hash == v.Hash || !c.mayGoBack) {
		c.expect(hash == v.Hash, "version %d has a second content: %s", v.Number, v.Reason)
		return
	}
	c.note("    v%d $%.0f/%.0f %.0f qps: %s", v.Number, v.Spend.USD(), v.Budget.USD(), v.RatedQPS, v.Reason)
	c.expect((v.Number > c.latest.Number || c.mayGoBack) && v.Spend <= v.Budget, "that version goes back, or is over its budget")
	c.hashes[v.Number], c.latest = v.Hash, v
	for _, r := range saved.Requests {
		for _, m := range r.Machines {
			if r.Version == v.Number {
				c.askedUnder[m.Name] = min(v.Budget, c.budget)
			}
		}
	}
}

func (c *cluster) onUsed(dispatcher string, version uint64, hash string) {
	c.expect(c.mayGoBack || (c.hashes[version] == hash && version >= c.used[dispatcher]), "%s uses version %d, which is old or wasn't saved", dispatcher, version)
	c.used[dispatcher] = version
}

func (c *cluster) onEntry(e cloud.Entry) {
	if e.Event == cloud.Released {
		delete(c.running, e.Name)
	}
	if e.Event != cloud.Rented {
		return
	}
	c.rents, c.running[e.Name] = append(c.rents, e), true
	limit := min(c.latest.Budget, c.budget)
	if c.habits != nil { // on which a request from before a cut may land
		limit = max(limit, c.askedUnder[e.Name])
	}
	c.expect(c.bill() <= limit, "%s takes the bill to $%.0f, on a budget of $%.0f", e.Name, c.bill().USD(), limit.USD())
}

func (c *cluster) bill() (sum catalog.Money) {
	for _, e := range c.rents {
		if c.running[e.Name] || (c.habits != nil && c.Now() < e.At+c.habits.MinimumBill) {
			sum += e.MaxPrice()
		}
	}
	return sum
}

func honours(tenants config.Tenants, token string) bool {
	return slices.ContainsFunc(tenants, func(t config.Tenant) bool { return t.TokenHash == token && !t.Revoked })
}

// expectNothingLost checks the operator's changes, and that the bill comes under the budget in time.
func (c *cluster) expectNothingLost() {
	c.leader()
	limit := 10 * time.Second
	if h := c.habits; h != nil {
		limit += h.ListLag + h.LateBy + h.MinimumBill
	}
	c.await("the operator's budget", limit, func() bool { return c.bill() <= c.saved().Budget && c.saved().Budget <= c.budget })
	for _, token := range c.revoked {
		c.expect(!honours(c.saved().Tenants, token), "token %.4s is good again", token)
	}
	history := c.leader().History()
	for _, v := range c.acknowledged {
		c.expect(slices.Contains(history, v), "version %d is lost", v.Number)
	}
}
