package controller

import (
	"slices"

	"larkspur/internal/base/sets"
	"larkspur/internal/control/members"
	"larkspur/internal/control/store"
)

// leaveKeepsake makes the registrars witnesses of the latest version, once it has judged the ones that they hold.
func (l *leader) leaveKeepsake() {
	l.members.LeaveKeepsake(l.state.Version.Number, l.state.Keepsake)
	if l.members.HasKeepsakes() {
		l.env.Post(func() { l.members.VetKeepsakes(l.vetKeepsake) }) // which may end the term, so not within a round
	}
	l.askFormerRegistrars()
}

// askFormerRegistrars keeps asking those that could confirm a restore, and that it has replaced. The leader has no other contact with them.
// It asks the newcomers too, since the usual contact shows nothing of a blank one.
func (l *leader) askFormerRegistrars() {
	former := slices.DeleteFunc(l.state.MissingWitnesses(), func(addr string) bool { return slices.Contains(l.state.Settings.Registrars, addr) })
	asked := slices.Concat(former, l.state.Newcomers())
	if len(asked) == 0 {
		return
	}
	if l.formerRegistrars == nil {
		l.formerRegistrars = new(members.NewTrail(l.env, l.state.KeepsakeName(), func() {}))
	}
	kept := l.formerRegistrars.KeepsakesAt(asked)
	for _, addr := range sets.Sorted(kept) {
		l.env.Post(func() {
			if !l.resigned {
				l.vetKeepsake(addr, kept[addr])
			}
		})
	}
}

// vetKeepsake judges the version that a registrar holds, which the roll call may have missed. It reports whether the leader goes on.
// If the registrar has news, or confirms the state, another roll call saves that before the keepsake is replaced.
func (l *leader) vetKeepsake(addr string, data []byte) bool {
	s := &l.state
	used := s.ReadKeepsake(data)
	news := store.NewDraft(&s.Config)
	s.HearNewcomers(news, []string{addr})
	if used != nil && !s.Has(used) {
		if !s.GivenUp(used) && !s.SavedByReplaced(used) {
			l.halt(store.Loss{Registrar: addr, Used: *used})
			return false
		}
		s.HearInformant(news, used)
	}
	if news.Empty() && (used == nil || !s.IsNewWitness(addr, used)) {
		return true
	}
	l.leaveOffice()
	l.rollCall = newRollCall(l.Controller)
	l.rollCall.inEpoch, l.rollCall.vetted = true, []string{addr}
	if used != nil {
		l.rollCall.informants[used.Hash+atARegistrar], l.rollCall.keepsakes[addr] = used, used
	}
	return false
}

// atARegistrar sorts a keepsake after any dispatcher that has its version, which knows more.
const atARegistrar = " at a registrar"

// hearKeepsakes takes the versions that the registrars witness. It returns false while too many have yet to answer, and once one
// has shown a loss, for which the controllers halt.
func (r *rollCall) hearKeepsakes() bool {
	s := &r.c.state
	for _, k := range r.joins { // one that has just the restored version says that no later one ran
		if s.Restoration.Unheard && k.join.Used.Version > 0 && s.Has(&k.join.Used) {
			r.informants[k.join.Used.Hash] = &k.join.Used
		}
	}
	kept, enough := r.trail.Keepsakes(s.Settings.MemberLists())
	for _, addr := range sets.Sorted(kept) {
		used := s.ReadKeepsake(kept[addr])
		if used == nil {
			continue
		}
		r.keepsakes[addr] = used
		switch {
		case s.Has(used) && !s.Restoration.Unheard:
		case s.GivenUp(used) || s.SavedByReplaced(used):
			r.informants[used.Hash+atARegistrar] = used
		default:
			r.c.halt(store.Loss{Registrar: addr, Used: *used})
			return false
		}
	}
	return enough
}
