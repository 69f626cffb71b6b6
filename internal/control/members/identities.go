package members

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/serve/registrar"
)

// A registrar votes only while it holds its address's identity. Package registrar has the rule, and the leader has three parts in it.
// It saves the identities that registrars hold, so that an old folder is found out even where no peer remembers its successor. It
// gives out a cluster's first identities. And on the operator's word, it gives new ones to those that too few peers can speak for.

// forget is the command by which the operator gives that word.
const forget = "'larkspur members forget'"

// accountAt returns what the registrar at an address now says of itself, or nil if it is silent or serves another cluster.
func (d *Driver) accountAt(addr string) *registrar.Account {
	if c := d.contact(addr); c != nil && c.heard && c.account.Lineup.Founded == d.lineup.Founded {
		return &c.account
	}
	return nil
}

// mayLackIdentities reports whether a lost version may have had later ones. The leader then witnesses no restart alone.
func (l Lists) mayLackIdentities() bool { return l.Handover.Restored > l.Reidentified }

// withIdentities returns the lists with those identities in place of their addresses' earlier ones.
func (l Lists) withIdentities(latest []config.Identity) Lists {
	var kept []config.Identity
	given := config.Handover{Identities: latest}
	for _, addr := range l.lineup().All() {
		if i := cmp.Or(given.IdentityAt(addr), l.Handover.IdentityAt(addr)); i.ID != 0 {
			kept = append(kept, i)
		}
	}
	l.Handover.Identities, l.Unidentified = kept, false
	return l
}

// stepIdentities returns the lists with what the registrars' accounts add to them. The note is empty if that is nothing.
func (d *Driver) stepIdentities(l Lists) (next Lists, note string) {
	var news []config.Identity
	for _, addr := range l.lineup().All() {
		if a := d.accountAt(addr); a != nil && a.Identity.Addr == addr && a.Identity.IsNewsAfter(l.Handover.IdentityAt(addr)) {
			news = append(news, a.Identity)
		}
	}
	if len(news) > 0 {
		return l.withIdentities(news), "recorded the identity of registrar " + addrsOf(news)
	}
	isUnproven := func(addr string) bool { a := d.accountAt(addr); return a == nil || a.Unproven || a.Identity.ID == 0 }
	if l.mayLackIdentities() && !slices.ContainsFunc(l.lineup().Voters(), isUnproven) {
		l.Reidentified = l.Handover.Restored
		return l, "every registrar has shown its identity since the restore"
	}
	if first, _ := d.candidates(l); l.Unidentified && 2*len(first) > len(l.lineup().Voters()) {
		for i := range first {
			first[i].First = true
		}
		return l.withIdentities(first), "gave the first identities to registrars " + addrsOf(first)
	}
	return l, ""
}

// candidates returns the new identities that the voters ask for, and the voters that the leader doesn't hear.
func (d *Driver) candidates(l Lists) (asked []config.Identity, silent []string) {
	for _, addr := range l.lineup().Voters() {
		switch a := d.accountAt(addr); {
		case a == nil:
			silent = append(silent, addr)
		case a.Candidate.Addr == addr && a.Candidate.ID != l.Handover.IdentityAt(addr).ID:
			asked = append(asked, a.Candidate)
		}
	}
	return asked, silent
}

// stillCopying returns the identities of the replacements that hold one, and wait for a full copy of the IDs.
func (d *Driver) stillCopying(l Lists) (held []config.Identity) {
	for _, addr := range l.lineup().Voters() {
		saved := l.Handover.IdentityAt(addr)
		if a := d.accountAt(addr); a != nil && a.Blank && !a.Unproven && a.Identity.ID == saved.ID && saved.ID != 0 && !saved.AfterLoss {
			held = append(held, saved)
		}
	}
	return held
}

// stranded returns the identities of the replacements whose votes can count only on the operator's word, or once the silent voters are
// back. A replacement needs those to accept it, and then to give it their IDs.
func (d *Driver) stranded(l Lists) (asked []config.Identity, silent []string) {
	asked, silent = d.candidates(l)
	if len(silent) > 0 {
		asked = append(asked, d.stillCopying(l)...)
	}
	voters := len(l.lineup().Voters())
	hasAskedAll := d.env.Now() >= d.began+askEvery
	if l.Unidentified || !hasAskedAll || registrar.AreEnough(voters-len(asked)-len(silent), voters) {
		return nil, nil
	}
	return asked, silent
}

// replacementWaitsFor says what keeps queries with IDs waiting, after most registrars have been replaced. Otherwise it returns "".
func (d *Driver) replacementWaitsFor(l Lists) string {
	asked, silent := d.stranded(l)
	replaced := replacedBy(l, asked)
	if replaced == "" {
		return ""
	}
	text := fmt.Sprintf("your word that %s have stopped for good, and aren't merely cut off. Give it with %s. "+
		"No query with an ID is answered until then", replaced, forget)
	candidates, _ := d.candidates(l)
	folderless := slices.DeleteFunc(candidates, func(i config.Identity) bool { return d.accountAt(i.Addr).IsRestart })
	if voters := len(l.lineup().Voters()); len(l.Handover.Awaited) == 0 && len(silent) > 0 && registrar.AreEnough(voters-len(folderless), voters) {
		text += ", or until " + strings.Join(silent, ", ") + " answers with its own folder. The word gives up the IDs that only it has"
	}
	if unheard := d.silentDispatchers(); len(unheard) > 0 {
		text += ". The leader doesn't hear " + strings.Join(unheard, ", ") + ", which must have stopped too"
	}
	return text + ". No gateway or proxy may be paused"
}

// replacedBy names the processes that the operator vouches for, if those identities are given. It is "" if there are none.
func replacedBy(l Lists, asked []config.Identity) string {
	switch {
	case len(l.Handover.Awaited) > 0:
		return "the registrars from before the restore (" + strings.Join(l.Handover.Awaited, ", ") + ")"
	case len(asked) > 0:
		return "all earlier registrars at " + addrsOf(asked)
	}
	return ""
}

// vouched returns the lists once the operator has given the word, and a note unless nothing waited for it.
func (d *Driver) vouched(l Lists) (next Lists, note string) {
	asked, silent := d.stranded(l)
	replaced := replacedBy(l, asked)
	if replaced == "" {
		return l, ""
	}
	for i := range asked {
		asked[i].AfterLoss = len(silent) > 0 || len(asked) == len(l.lineup().Voters())
	}
	l = l.withIdentities(asked)
	l.Reidentified = l.Handover.Restored
	if len(l.Handover.Awaited) > 0 {
		l.Handover.Awaited = nil
		l = l.atStep(l.Handover.Step)
	}
	return l, "by the operator's word, " + replaced + " have stopped for good"
}

// silentDispatchers names those that are in the membership or have reported to this leader, and that it doesn't hear. They only help
// the operator to judge. Nothing is concluded from a name, since a new process may have taken it.
func (d *Driver) silentDispatchers() []string {
	return slices.DeleteFunc(union(namesOf(d.cluster.Dispatchers()), sets.Sorted(d.reports)), func(name string) bool {
		r, reported := d.reports[name]
		return reported && d.env.Now()-r.at < silentAfter
	})
}

func addrsOf(identities []config.Identity) string {
	var addrs []string
	for _, i := range identities {
		addrs = append(addrs, i.Addr)
	}
	return strings.Join(addrs, ", ")
}
