package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/limits"
	"larkspur/internal/serve/uplink"
)

// Neither a backup nor a disk can show whether the operator has since cut the budget, revoked a token or raised a price. So a state that
// may be behind starts unconfirmed: that of a restore, and that of controllers which have restarted together, and may be on old disks.
// The leader then rents nothing, dispatchers get none of the state's tokens, and most edits are refused (edits/waiting.go). The machines
// that run are kept. Time never ends that wait. Either of these does:
//
//   - Enough registrars show their keepsakes (keepsake.go). A command that tightens a limit succeeds only once most registrars have synced
//     it (witnessed.go), so any majority has one that knows of it. That one halts controllers on old disks, and tells a restore what to keep.
//     A restore must hear the others too, since it also keeps what waits for no registrar, such as a rollback or an earlier release's cut.
//   - The operator says so, with `restore --confirm` or `confirm-restore`.
//
// Nothing else is proof. A registrar that is blank, or whose folder is older than the state knows most to have been, may have lost the
// change. A dispatcher may have been cut off before it.
//
// The wait is saved state, so it outlasts leaders and restarts. journal/one-wait.md has the options that lost.

// ConfirmationSetting names the operator's word on a restore among the settings that an edit can set.
const ConfirmationSetting = "confirmation of the restore"

// unconfirmed is the wait of a state that may be behind. It is never changed in place.
type unconfirmed struct {
	// Since is the oldest version that a registrar's keepsake may have, if it is to count towards a majority.
	Since uint64 `json:"since"`
	// Tokens has the limits.Token of each tenant at the start of the wait, by name.
	Tokens map[string]string `json:"tokens,omitempty"`
	// Witnesses has the addresses of the registrars that have shown a keepsake so far, and Behind those of them whose was older than Since.
	Witnesses []string `json:"witnesses,omitempty"`
	Behind    []string `json:"behind,omitempty"`
	// Newcomers are the registrars in a restored controller's flags that have yet to answer (newcomers.go).
	Newcomers []string `json:"newcomers,omitempty"`
	// Needs is a version that the cloud shows. The registrars' word counts only once some informant knows it (missed.go).
	Needs uint64 `json:"needs,omitempty"`
	// AfterRestart says that no restore began the wait, but a restart of most controllers.
	AfterRestart bool `json:"after_restart,omitempty"`
}

// newUnconfirmed returns a wait with no witnesses. If the state was itself waiting, the same registrars can end the new wait.
func (s *State) newUnconfirmed(since uint64) *unconfirmed {
	u := &unconfirmed{Since: since, Tokens: map[string]string{}}
	if earlier := s.Restoration.Unconfirmed; earlier != nil {
		u.Since, u.Needs, u.Newcomers = earlier.Since, earlier.Needs, earlier.Newcomers
	}
	for _, t := range s.Settings.Tenants {
		u.Tokens[t.Name] = limits.Token(t.TokenHash)
	}
	return u
}

// noteEarlierRestore takes the format of the change or snapshot that was just read. The restores of the first releases saved no wait, so
// one that has yet to run gets it here.
func (s *State) noteEarlierRestore(format int) {
	const waitsFrom = 8
	if r := &s.Restoration; format < waitsFrom {
		r.Unconfirmed = nil
		if r.Unheard || (s.Restored > 0 && s.Restored == s.Version.Number) {
			r.Unconfirmed, r.KnownUpTo = s.newUnconfirmed(r.Source), r.Source
		}
	}
}

// Unconfirmed reports whether the state waits for the registrars or the operator to confirm it.
func (s *State) Unconfirmed() bool { return s.Restoration.Unconfirmed != nil }

// AwaitedConfirmation tells the operator what such a state waits for, and how to end the wait. Otherwise it returns "".
func (s *State) AwaitedConfirmation() string {
	if !s.Unconfirmed() {
		return ""
	}
	r := &s.Restoration
	awaited := slices.Concat(s.MissingWitnesses(), r.Unconfirmed.Behind, r.Unconfirmed.Newcomers)
	lacking := "These are silent, blank or behind: " + strings.Join(slices.Compact(slices.Sorted(slices.Values(awaited))), ", ")
	why := "every registrar confirms that the restore lacks no later cut or revocation. " + lacking
	if r.lacksWhatCloudShows() {
		why = fmt.Sprintf("the restore hears of version %d, which the cloud shows. It knows only those up to %d", r.Unconfirmed.Needs, r.KnownUpTo)
	} else if r.Unconfirmed.AfterRestart {
		why = "most registrars confirm that the controllers, which have restarted together, aren't on old disks. " + lacking
	}
	d := NewDraft(&s.Config)
	s.dropUnsure(d)
	return fmt.Sprintf("nothing is rented, and no earlier token is accepted, until %s. Start the registrars on their old folders. If those are lost, "+
		"repeat any later change, and run 'larkspur confirm-restore'. That accepts %s", why, d.limitsInWords())
}

// limitsInWords says what a draft lets the cluster spend, and whom it lets in.
func (d *Draft) limitsInWords() string {
	const mostNamed = 20
	var names []string
	for _, t := range d.Settings().Tenants {
		if !t.Revoked && (t.TokenHash != "" || t.Name == config.DefaultTenant) {
			names = append(names, t.Name)
		}
	}
	tokens := "the tokens of " + cmp.Or(strings.Join(names[:min(len(names), mostNamed)], ", "), "no tenant")
	if len(d.Settings().Tenants) == 0 {
		tokens = "the client token"
	} else if len(names) > mostNamed {
		tokens += fmt.Sprintf(" and %d more", len(names)-mostNamed)
	}
	return fmt.Sprintf("a budget of $%.2f an hour, and %s", d.limitedBudget().USD(), tokens)
}

// askedIn returns the registrars that can end a wait. A restore's are the latest from before it, even if it has named others.
func (s *State) askedIn(r *restoration) []string {
	if r.Unconfirmed.AfterRestart {
		return s.Settings.MemberLists().Keepers().Voters
	}
	return r.Voters
}

// missingIn returns those of them that have yet to confirm the state.
func (s *State) missingIn(r *restoration) []string {
	return slices.DeleteFunc(slices.Clone(s.askedIn(r)), func(addr string) bool { return slices.Contains(r.Unconfirmed.Witnesses, addr) })
}

// MissingWitnesses returns the registrars that could yet confirm the state.
func (s *State) MissingWitnesses() []string {
	if !s.Unconfirmed() {
		return nil
	}
	return s.missingIn(&s.Restoration)
}

// isProven reports whether a wait has the witnesses that it needs.
func (s *State) isProven(r *restoration) bool {
	asked, missing := len(s.askedIn(r)), len(s.missingIn(r))
	mostAreCurrent := 2*(missing+len(r.Unconfirmed.Behind)) < asked
	return mostAreCurrent && (missing == 0 || r.Unconfirmed.AfterRestart) && len(r.Unconfirmed.Newcomers) == 0 && !r.lacksWhatCloudShows()
}

// admittedTenants returns the tenants as dispatchers get them. During the wait, only a token that was issued in it is good. The client
// token isn't, even if the state has no tenants, since the operator may have added one and revoked the default.
func (s *State) admittedTenants() config.Tenants {
	u := s.Restoration.Unconfirmed
	if u == nil {
		return s.Settings.Tenants
	}
	tenants := slices.Clone(s.Settings.Tenants)
	for i, t := range tenants {
		if token, isEarlier := u.Tokens[t.Name]; isEarlier && token == limits.Token(t.TokenHash) {
			tenants[i].TokenHash, tenants[i].Withheld = "", true
		}
	}
	if len(tenants) == 0 {
		tenants = config.Tenants{{Name: config.DefaultTenant, Weight: 1}}
	}
	tenants[0].Revoked, tenants[0].Withheld = true, true
	return tenants
}

// IsNewWitness reports whether the version in a registrar's keepsake lets that registrar confirm the state, and it has yet to.
func (s *State) IsNewWitness(addr string, kept *uplink.Used) bool {
	return s.Unconfirmed() && s.Restoration.Unconfirmed.lacks(addr, kept)
}

// lacks is IsNewWitness for any wait.
//
// An unconfirmed leader leaves keepsakes too, even with blank registrars. Such a keepsake counts only at a registrar that had
// confirmed before it got it. Otherwise the next leader would take its predecessor's word for the registrars'.
func (u *unconfirmed) lacks(addr string, kept *uplink.Used) bool {
	if slices.Contains(u.Witnesses, addr) {
		return false
	}
	left := LegacyOf(kept)
	if left.Unconfirmed {
		return slices.Contains(left.Witnesses, addr)
	}
	return slices.Contains(left.Registrars.Voters, addr) // one that was replaced has heard nothing since
}

// with returns the wait with the witnesses among some registrars, given their keepsakes by address.
func (u unconfirmed) with(kept map[string]*uplink.Used) *unconfirmed {
	for _, addr := range sets.Sorted(kept) {
		if !u.lacks(addr, kept[addr]) {
			continue
		}
		u.Witnesses = append(slices.Clip(u.Witnesses), addr)
		if kept[addr].Version < u.Since || slices.Contains(LegacyOf(kept[addr]).Behind, addr) {
			u.Behind = append(slices.Clip(u.Behind), addr)
		}
	}
	return &u
}

// AwaitRegistrars writes into a draft the wait of controllers that have restarted together, unless those keepsakes end it at once.
// A wait that is on already begins again, since these disks may be from the middle of it.
func (s *State) AwaitRegistrars(d *Draft, kept map[string]*uplink.Used) {
	r := *s.restorationIn(d)
	r.Unconfirmed = s.newUnconfirmed(s.Witnessed).with(kept)
	r.Unconfirmed.AfterRestart = !s.Unconfirmed() || s.Restoration.Unconfirmed.AfterRestart
	if s.Unconfirmed() || (s.HasRegistrars() && !s.isProven(&r)) {
		r.Restarted = d.Change.Base + d.Change.Skip + 1
		d.Change.Restoration = &r
		d.Note("nothing is rented, and no earlier token is accepted, until the registrars or the operator confirm this state")
	}
}

// HearWitnesses writes into a draft which registrars confirm the state, given their keepsakes by address, and ends the wait if enough
// do. The draft must already have heard those keepsakes as informants.
func (s *State) HearWitnesses(d *Draft, kept map[string]*uplink.Used) {
	r := *s.restorationIn(d)
	if r.Unconfirmed == nil {
		return
	}
	earlier := len(r.Unconfirmed.Witnesses)
	r.Unconfirmed = r.Unconfirmed.with(kept)
	switch u := r.Unconfirmed; {
	case s.isProven(&r):
		s.EditRestoration(d).Unconfirmed = nil
		if !u.AfterRestart {
			s.endDoubts(d)
		}
		d.Note("%s is confirmed by registrars %s", u.subject(), strings.Join(u.Witnesses, ", "))
	case len(u.Witnesses) > earlier:
		s.EditRestoration(d).Unconfirmed = u
		d.Note("%s has heard registrar %s, and needs more", u.subject(), strings.Join(u.Witnesses[earlier:], ", "))
	}
}

func (u *unconfirmed) subject() string {
	if u.AfterRestart {
		return "the restart"
	}
	return "the restore"
}

// ConfirmRestore writes the operator's word into a draft. The registrars may have been quicker, so it is no error if nothing waits.
func (s *State) ConfirmRestore(d *Draft) {
	s.StopAskingCloud(d)
	if !s.Unconfirmed() {
		d.Note("no restore was waiting to be confirmed")
		return
	}
	s.EditRestoration(d).Unconfirmed = nil
	if !s.Restoration.Unheard { // or else an informant may yet show that the source's last entries were saved
		s.dropUnsure(d)
	}
	d.Note("%s is confirmed by the operator, with %s", s.Restoration.Unconfirmed.subject(), d.limitsInWords())
}

// Confirm adds the operator's word to a restore that has yet to start. It still keeps any cut or revocation that it hears of.
func (r *Restored) Confirm() error {
	s, err := Open(r.Snapshot)
	if err != nil {
		return err
	}
	d := NewDraft(&s.Config)
	s.ConfirmRestore(d)
	err = s.SaveDraft(d)
	r.Snapshot, r.Version = s.Snapshot(), s.Version
	return err
}
