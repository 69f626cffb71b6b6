// Package limits keeps the operator's latest word on the budget and on each tenant's token, which no restore may undo.
//
// Limits only move forward: a word is replaced only by a later one, and a token that has been replaced is void for good.
// So those of any folders, dispatchers and backups can be merged in any order, any number of times, with one result. Nobody
// needs to know which of them descends from which. (With undated words, the order can only make the budget lower.) journal/ledger.md has the design.
package limits

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

const (
	// maxVoid bounds Limits.Void, which goes to every dispatcher with every version. An older token is still void, by its
	// tenant's later word. The list is for words whose order a wrong clock has swapped.
	maxVoid = 512
	// maxFormer bounds Limits.Former likewise.
	maxFormer = 64
	// tokenDigits is how much of a token's hash is kept.
	tokenDigits = 12
)

// Stamp names the version that saved a word. Each history begins a new epoch, at the time of day and above all that it has heard of.
type Stamp struct {
	Epoch   uint64 `json:"epoch,omitempty"`
	Version uint64 `json:"version"`
}

func (s Stamp) compare(other Stamp) int {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Version, other.Version))
}

// Budget is a word on the budget.
type Budget struct {
	Amount catalog.Money `json:"amount"`
	Stamp
	// Undated marks a word that came in a file, or in a request that didn't say when it was sent, while later versions may have been
	// lost. Its stamp shows when it was saved, but it is only known to be newer than the word that Follows names.
	Undated bool  `json:"undated,omitempty"`
	Follows Stamp `json:"follows,omitzero"`
}

// Despite returns the word that holds if another was saved before this one. That is this one, unless it is undated and the other may
// be the operator's later word. Then the lower amount holds.
//
// For example, the operator cuts $10 to $5, and then to $3. A backup with $10 is restored, and the request for $5 arrives again.
// That word follows the one for $10, so it becomes $3 as soon as the restore hears of the second cut.
func (b Budget) Despite(other Budget) Budget {
	if b.Undated && other.Amount >= 0 && other.Epoch != b.Epoch && other.compare(b.Follows) > 0 { // an epoch has one history
		b.Amount = min(b.Amount, other.Amount)
	}
	return b
}

// Access is a word on a tenant: its token, if it has one, or that it is revoked.
type Access struct {
	Token   string `json:"token,omitempty"`
	Revoked bool   `json:"revoked,omitempty"`
	Stamp
}

// Limits has the latest words that are known. Its map and slice are never changed in place.
type Limits struct {
	Budget  Budget            `json:"budget"`
	Tenants map[string]Access `json:"tenants,omitempty"`
	// Void has the tokens that were revoked or replaced, oldest first.
	Void []string `json:"void,omitempty"`
	// Former has the budgets that were replaced, oldest first. An old settings file may still hold any of them.
	Former []catalog.Money `json:"former,omitempty"`
	// Revision is the highest of any settings file that was applied. Only a file with a higher one is known to be new.
	Revision uint64 `json:"revision,omitempty"`
}

// NoteFormer remembers a budget that has been replaced.
func (l *Limits) NoteFormer(amount catalog.Money) {
	others := slices.DeleteFunc(slices.Clone(l.Former), func(other catalog.Money) bool { return other == amount })
	l.Former = append(others[max(0, len(others)+1-maxFormer):], amount)
}

// MayHaveHad reports whether that amount is a former budget. Once the list is full, any amount may be.
func (l *Limits) MayHaveHad(amount catalog.Money) bool {
	return len(l.Former) == maxFormer || slices.Contains(l.Former, amount)
}

// Token returns the part of a token's hash that is kept.
func Token(hash string) string { return hash[:min(len(hash), tokenDigits)] }

// AccessIn returns what a list of tenants says of one. The default tenant is in an empty list too.
func AccessIn(list config.Tenants, name string, at Stamp) Access {
	if i := list.Index(name); i >= 0 {
		return Access{Token(list[i].TokenHash), list[i].Revoked, at}
	}
	return Access{Revoked: name != config.DefaultTenant, Stamp: at}
}

// IsVoid reports whether the token with a hash is on the list of void ones.
func (l *Limits) IsVoid(hash string) bool { return slices.Contains(l.Void, Token(hash)) }

// NoteTenants takes a version's list of tenants. Where that departs from what the limits make of the previous list, an
// operator has spoken.
func (l *Limits) NoteTenants(previous, next config.Tenants, at Stamp) {
	enforced, _ := l.Enforce(previous)
	for _, t := range slices.Concat(enforced, next) {
		if word := AccessIn(next, t.Name, at); word != AccessIn(enforced, t.Name, at) {
			if old := l.Tenants[t.Name].Token; old != word.Token {
				l.Void = l.Void[max(0, len(l.Void)+1-maxVoid):]
				l.void(old)
			}
			l.set(t.Name, word)
		}
	}
}

func (l *Limits) set(name string, word Access) {
	l.Tenants = maps.Collect(maps.All(l.Tenants)) // a copy, even of nil
	l.Tenants[name] = word
}

func (l *Limits) void(token string) {
	if token != "" && len(l.Void) < maxVoid && !slices.Contains(l.Void, token) {
		l.Void = append(slices.Clip(l.Void), token)
	}
}

// Merge adds what other limits know. Of two budgets with one stamp, the lower holds.
func (l *Limits) Merge(other Limits) {
	l.Revision = max(l.Revision, other.Revision)
	if b := other.Budget; b.Amount >= 0 && cmp.Or(b.compare(l.Budget.Stamp), cmp.Compare(l.Budget.Amount, b.Amount)) > 0 {
		l.Budget, other.Budget = b, l.Budget
		l.Former, other.Former = other.Former[:min(len(other.Former), maxFormer)], l.Former
	}
	l.Budget = l.Budget.Despite(other.Budget)
	for _, amount := range slices.Backward(other.Former) { // those that go with the earlier word, as far as there is room
		if len(l.Former) < maxFormer && !slices.Contains(l.Former, amount) {
			l.Former = append([]catalog.Money{amount}, l.Former...)
		}
	}
	for _, token := range other.Void {
		l.void(token)
	}
	for _, name := range slices.Sorted(maps.Keys(other.Tenants)) {
		later, earlier := other.Tenants[name], l.Tenants[name]
		if _, known := l.Tenants[name]; known && later.compare(earlier.Stamp) <= 0 {
			later, earlier = earlier, later
		}
		if earlier.Token != later.Token {
			l.void(earlier.Token)
		}
		l.set(name, later)
	}
	for name, word := range l.Tenants {
		if slices.Contains(l.Void, word.Token) || slices.Contains(other.Void, word.Token) {
			word.Token = ""
			l.set(name, word)
		}
	}
}

// LoosenNothing takes back each word that raises the budget of some earlier limits, or lets in a tenant that they had revoked.
func (l *Limits) LoosenNothing(earlier Limits) {
	if l.Budget.Amount > earlier.Budget.Amount {
		l.Budget = earlier.Budget
	}
	for name, word := range earlier.Tenants {
		if word.Revoked && !l.Tenants[name].Revoked {
			l.set(name, word)
		}
	}
}

// Enforce returns a list of tenants without the access that the limits have ended, and a note on each change. It lets nobody in.
func (l *Limits) Enforce(list config.Tenants) (allowed config.Tenants, notes []string) {
	if len(list) == 0 {
		list = config.Tenants{{Name: config.DefaultTenant, Weight: 1}}
	}
	for _, t := range list {
		switch word := l.Tenants[t.Name]; {
		case word.Revoked && !t.Revoked:
			t.Revoked, notes = true, append(notes, fmt.Sprintf("tenant %s stays revoked", t.Name))
		case t.TokenHash != "" && word.Token != Token(t.TokenHash):
			t.TokenHash, notes = "", append(notes, fmt.Sprintf("the replaced token of tenant %s stays void, so it needs a new one", t.Name))
		}
		if !t.Revoked || t.Name == config.DefaultTenant {
			allowed = append(allowed, t)
		}
	}
	if len(allowed) == 1 && !allowed[0].Revoked {
		return nil, notes
	}
	return allowed, notes
}
