package mixed

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/input"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/settings"
)

// command is an edit with the base that it had when the operator gave it. It may arrive much later, and more than once.
type command struct {
	edits.Edit
	what   string
	number int // in the order in which they were given
	// budget is the one that it may set, and ends the token that it may end.
	budget catalog.Money
	ends   string
}

// clientToken stands for the default tenant's.
const clientToken = "the client token"

// operator gives commands, and knows only what they have answered.
type operator struct {
	*cluster
	given int
	held  []command
	// allowed has the commands whose budget may be in force: the last to be confirmed, and those that were given after it.
	allowed []command
	// ended has the tokens whose end has been confirmed, each with what every dispatcher used at that time.
	ended map[string][]*config.Snapshot
}

// anyCommand returns one of those that bear on the limits, or that could undo such a one.
func (o *operator) anyCommand() command {
	s, budget, tenant := o.saved(), catalog.Money(6+o.draw.IntN(12))*catalog.Dollar, pick(o.draw, "web", "app")
	text := strings.Replace(plainFile, "hour: 100", fmt.Sprint("hour: ", budget.USD()), 1)
	file, err := settings.ReadManifest(input.Bytes("shop.yaml", []byte(text)))
	o.must(err)
	old, i := "", s.Tenants.Index(tenant)
	if i >= 0 {
		old = s.Tenants[i].TokenHash
	}
	setBudget := command{what: fmt.Sprint("budget ", budget.USD()), Edit: edits.Edit{Budget: &budget}, budget: budget}
	token := command{what: "a token for " + tenant, ends: old, Edit: edits.Edit{Tenant: &edits.TenantEdit{Name: tenant, Add: i < 0, TokenHash: fmt.Sprintf("%04x%060x", o.given, 0)}}}
	x := pick(o.draw, setBudget, setBudget, setBudget, setBudget, setBudget, setBudget, token, token,
		command{what: "revoke " + tenant, ends: old, Edit: edits.Edit{Tenant: &edits.TenantEdit{Name: tenant, Revoke: true}}},
		command{what: "revoke default", ends: clientToken, Edit: edits.Edit{Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Revoke: true}}},
		command{what: fmt.Sprint("a file with ", budget.USD()), budget: budget, Edit: edits.Edit{Apply: &edits.ApplyEdit{File: file, Overwrite: pick(o.draw, nil, []string{"budget_usd_per_hour"})}}},
		pick(o.draw,
			command{what: "a rollout", Edit: rollout(fmt.Sprint(catalog.FirstModel.Model, "/", 1+o.draw.IntN(3)), 0, whole)},
			command{what: "a rollback", Edit: edits.Edit{Rollback: &edits.RollbackEdit{}}}))
	o.given++
	x.number, x.ID, x.Base = o.given, fmt.Sprint(o.given), new(o.leader().Config().Version.Number)
	o.note("command %d is given: %s", x.number, x.what)
	if x.budget > 0 {
		o.allow(append(o.allowed, x))
	}
	return x
}

func (o *operator) allow(commands []command) {
	o.allowed, o.budget = commands, 0
	for _, x := range commands {
		o.budget = max(o.budget, x.budget)
	}
}

// deliver has a command arrive at the leader, if there is one, and reports whether it was confirmed.
func (o *operator) deliver(x command) bool {
	h := o.leading()
	if h == nil {
		return false
	}
	before, answer, answered := h.Config().Settings, consensus.ErrInDoubt, false
	var outcome edits.Outcome
	o.nodes[h.name].Post(func() {
		h.Command(x.Edit, false, func(got edits.Outcome, err error) { outcome, answer, answered = got, err, true })
	})
	o.watch(20*time.Second, func() bool { return answered })
	if x.number > 0 && !errors.Is(answer, edits.ErrInvalid) {
		o.note("command %d (%s) ends with: %v", x.number, x.what, answer)
	}
	if answer != nil {
		return false
	}
	if x.Budget != nil || (x.Apply != nil && outcome.Version.Budget != before.Budget) {
		o.allow(slices.DeleteFunc(o.allowed, func(earlier command) bool { return earlier.number < x.number }))
	}
	if x.ends != "" && o.ended[x.ends] == nil {
		for _, name := range dispatchers {
			o.ended[x.ends] = append(o.ended[x.ends], o.serving[name].ConfigSnapshot())
		}
	}
	return true
}

// deliverHeld has some of the commands arrive that were held up, or that are tried again.
func (o *operator) deliverHeld() {
	for _, x := range o.held {
		if o.draw.IntN(4) > 0 {
			x.Resent = true
			o.deliver(x)
		}
	}
}

func admits(tenants config.Tenants, token string) bool {
	if token == clientToken {
		return len(tenants) == 0 || !tenants[0].Revoked
	}
	return honours(tenants, token)
}

// watch runs until something comes about, for so long at most. Meanwhile no dispatcher may take up a token whose end has been confirmed.
// One that is cut off may still have the version that it had then.
func (o *operator) watch(limit time.Duration, done func() bool) bool {
	return o.within(limit, func() bool {
		for token, then := range o.ended {
			for i, name := range dispatchers {
				v := o.serving[name].ConfigSnapshot()
				o.expect(v == nil || v == then[i] || !admits(v.Tenants, token), "%s accepts %.16q", name, token)
			}
		}
		return done()
	})
}

func (o *operator) wait(d time.Duration) { o.watch(d, func() bool { return false }) }

// giveWord confirms the state. That accepts its budget and its tokens, and nothing else.
func (o *operator) giveWord() {
	s := o.saved()
	o.note("the operator confirms: %s", o.leader().Status().Unconfirmed)
	o.allow(append(o.allowed, command{number: o.given, budget: s.Budget}))
	for token := range o.ended {
		if admits(s.Tenants, token) {
			delete(o.ended, token)
		}
	}
	o.deliver(command{Edit: edits.Edit{ConfirmRestore: true}})
}
