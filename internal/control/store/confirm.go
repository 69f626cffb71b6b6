package store

import (
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/limits"
	"larkspur/internal/serve/uplink"
)

// A backup can't show whether the operator cut the budget or revoked a token after it was taken, and nor can a registrar that is down
// or has a blank folder. So every restore begins unconfirmed: the leader rents nothing, and dispatchers aren't given the backup's tokens.
// The machines that already run keep serving, and most edits are refused (edits/waiting.go). Time never ends that wait. Either of these does:
//
//   - Every registrar has shown its keepsake (keepsake.go), and the restore has taken over the limits in it. A majority isn't enough:
//     a cut waits for no registrar, so the one that is silent may be the only one that was up at the time.
//   - The operator says so, with `restore --confirm` or `confirm-restore`.
//
// Controllers that have restarted together may be on old disks, which is a restore that nobody has announced. If neither most
// dispatchers nor most registrars can be asked, they wait in the same way, until most registrars have answered. Even a blank one counts
// then, since a power cut must need no operator. One that knows of a lost version halts the controllers.
//
// The wait is saved state, so it outlasts leaders and restarts. journal/confirming-a-restore.md has the options that lost.

// ConfirmationSetting names the operator's word on a restore among the settings that an edit can set.
const ConfirmationSetting = "confirmation of the restore"

// unconfirmed is the state of a restore that nobody has confirmed yet. It is never changed in place.
type unconfirmed struct {
	// Since is the backup's version. A registrar whose keepsake is older has missed versions, so it may have missed a later cut too.
	Since uint64 `json:"since"`
	// Tokens has the limits.Token of each of the backup's tenants, by name. The default tenant's is "".
	Tokens map[string]string `json:"tokens,omitempty"`
	// Witnesses has the addresses of the registrars that have confirmed the restore so far.
	Witnesses []string `json:"witnesses,omitempty"`
	// Needs is a version that the cloud shows. The registrars' word counts only once some informant knows it (missed.go).
	Needs uint64 `json:"needs,omitempty"`
	// AfterRestart says that no restore began the wait, but a restart of most controllers.
	AfterRestart bool `json:"after_restart,omitempty"`
}

// newUnconfirmed returns the wait for a restore of this state. If the state was itself waiting, the same registrars can end the new wait.
func (s *State) newUnconfirmed() *unconfirmed {
	u := &unconfirmed{Since: s.Version.Number, Tokens: map[string]string{}}
	if earlier := s.Restoration.Unconfirmed; earlier != nil {
		u.Since, u.Needs = earlier.Since, earlier.Needs
	}
	for _, t := range s.Settings.Tenants {
		u.Tokens[t.Name] = limits.Token(t.TokenHash)
	}
	return u
}

// Unconfirmed reports whether a restore waits for the registrars or the operator to confirm it.
func (s *State) Unconfirmed() bool { return s.Restoration.Unconfirmed != nil }

// AwaitedConfirmation tells the operator what such a restore waits for, and how to end the wait. Otherwise it returns "".
func (s *State) AwaitedConfirmation() string {
	if !s.Unconfirmed() {
		return ""
	}
	if s.AwaitsRegistrars() {
		return "the controllers have restarted together, and may be on old disks. Nothing is rented, and no tenant's token is accepted, " +
			"until a majority of the registrars answers. Start them. If they can't be started, check the budget and the tenants, and run 'larkspur confirm-restore'"
	}
	if r := &s.Restoration; r.lacksWhatCloudShows() {
		return fmt.Sprintf("the cloud shows a version %d, and the restore knows only those up to %d, so a later cut or revocation may be missing. "+
			"Nothing is rented, and no tenant's token from the backup is accepted. Start every registrar on its old folder. If that doesn't end the wait, "+
			"check the budget and the tenants, repeat any later change, and run 'larkspur confirm-restore'", r.Unconfirmed.Needs, r.KnownUpTo)
	}
	return fmt.Sprintf("nothing is rented, and no tenant's token from the backup is accepted, until every registrar confirms that "+
		"no later cut or revocation is missing. These are silent, or have no record as recent as the backup: %s. Start them on their old folders. "+
		"If those are lost, check the budget and the tenants, repeat any later change, and run 'larkspur confirm-restore'",
		strings.Join(s.MissingWitnesses(), ", "))
}

// MissingWitnesses returns the registrars that could yet confirm a restore. They are the latest from before it, even if it has named others.
func (s *State) MissingWitnesses() []string {
	r := &s.Restoration
	if !s.Unconfirmed() || s.AwaitsRegistrars() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.Voters), func(addr string) bool { return slices.Contains(r.Unconfirmed.Witnesses, addr) })
}

// admittedTenants returns the tenants as dispatchers get them: without the backup's tokens, while the restore is unconfirmed.
// A token that the operator has issued since the restore is good at once.
func (s *State) admittedTenants() config.Tenants {
	u := s.Restoration.Unconfirmed
	if u == nil {
		return s.Settings.Tenants
	}
	tenants := slices.Clone(s.Settings.Tenants)
	for i, t := range tenants {
		if token, inBackup := u.Tokens[t.Name]; inBackup && token == limits.Token(t.TokenHash) {
			tenants[i].TokenHash, tenants[i].Withheld = "", true
		}
	}
	if !s.withholdsClientToken() {
		return tenants
	}
	if len(tenants) == 0 {
		tenants = config.Tenants{{Name: config.DefaultTenant, Weight: 1}}
	}
	tenants[0].Revoked, tenants[0].Withheld = true, true
	return tenants
}

// withholdsClientToken reports whether the wait covers the default tenant.
func (s *State) withholdsClientToken() bool {
	_, hadTenants := s.Restoration.Unconfirmed.Tokens[config.DefaultTenant]
	return hadTenants || s.AwaitsAnyAnswer()
}

// AwaitsEveryRegistrar reports whether a restore keeps even the client token waiting, since it has yet to hear from every registrar.
func (s *State) AwaitsEveryRegistrar() bool {
	return s.Unconfirmed() && !s.AwaitsRegistrars() && s.withholdsClientToken()
}

// AwaitsAnyAnswer reports whether a restore of a backup with no tenants withholds the client token. That token isn't in the backup,
// but the operator may have added a tenant since, and revoked the default. So it waits for every registrar, or every dispatcher if all
// have kept running, to tell what they know, even if that is nothing.
func (s *State) AwaitsAnyAnswer() bool {
	u := s.Restoration.Unconfirmed
	return u != nil && len(u.Tokens) == 0 && !u.AfterRestart && !s.Restoration.Answered
}

// NoteAnswers writes the end of that wait into a draft.
func (s *State) NoteAnswers(d *Draft) {
	s.EditRestoration(d).Answered = true
	d.Note("every registrar has answered, so the client token no longer waits")
}

// IsNewWitness reports whether the version in a registrar's keepsake lets that registrar confirm the restore, and it has yet to.
//
// An unconfirmed leader leaves keepsakes too, even with blank registrars. Such a keepsake counts only at a registrar that had
// confirmed before it got it. Otherwise the next leader would take its predecessor's word for the registrars'.
func (s *State) IsNewWitness(addr string, kept *uplink.Used) bool {
	u := s.Restoration.Unconfirmed
	if u == nil || u.AfterRestart || kept.Version < u.Since || slices.Contains(u.Witnesses, addr) {
		return false
	}
	left := LegacyOf(kept)
	if left.Unconfirmed {
		return slices.Contains(left.Witnesses, addr)
	}
	return slices.Contains(left.Registrars.Voters, addr) // one that was replaced has heard nothing since
}

// HearWitnesses writes into a draft which registrars confirm the restore, given their keepsakes by address, and ends the wait if all
// do. The draft must already have heard those keepsakes as informants.
func (s *State) HearWitnesses(d *Draft, kept map[string]*uplink.Used) {
	if !s.Unconfirmed() || s.AwaitsRegistrars() {
		return
	}
	u := *s.Restoration.Unconfirmed
	added := slices.DeleteFunc(sets.Sorted(kept), func(addr string) bool { return !s.IsNewWitness(addr, kept[addr]) })
	u.Witnesses = slices.Concat(u.Witnesses, added)
	voters := s.restorationIn(d).Voters
	confirming := slices.DeleteFunc(slices.Clone(voters), func(addr string) bool { return !slices.Contains(u.Witnesses, addr) })
	if len(confirming) == len(voters) && len(voters) > 0 && !s.restorationIn(d).lacksWhatCloudShows() {
		s.EditRestoration(d).Unconfirmed = nil
		s.endDoubts(d)
		d.Note("the restore is confirmed by registrars %s", strings.Join(confirming, ", "))
	} else if len(added) > 0 {
		s.EditRestoration(d).Unconfirmed = &u
		d.Note("the restore has heard registrar %s, and needs them all", strings.Join(added, ", "))
	}
}

// AwaitRegistrars writes into a draft the wait of controllers that have restarted together, unless a restore waits already.
func (s *State) AwaitRegistrars(d *Draft) {
	if !s.Unconfirmed() {
		u := s.newUnconfirmed()
		r := s.EditRestoration(d)
		u.AfterRestart, r.Unconfirmed, r.Restarted = true, u, d.Change.Base+d.Change.Skip+1
		d.Note("nothing is rented, and no tenant's token is accepted, until most registrars answer")
	}
}

// AwaitsRegistrars reports whether that wait is on.
func (s *State) AwaitsRegistrars() bool {
	return s.Unconfirmed() && s.Restoration.Unconfirmed.AfterRestart
}

// ConfirmRestart writes the end of that wait into a draft.
func (s *State) ConfirmRestart(d *Draft) {
	s.EditRestoration(d).Unconfirmed = nil
	d.Note("most registrars have answered, and know of no lost version")
}

// ConfirmRestore writes the operator's word into a draft. The registrars may have been quicker, so it is no error if nothing waits.
func (s *State) ConfirmRestore(d *Draft) {
	s.StopAskingCloud(d)
	if !s.Unconfirmed() {
		d.Note("no restore was waiting to be confirmed")
		return
	}
	r := s.EditRestoration(d)
	r.Unconfirmed = nil
	if !r.Unheard {
		r.Fallback = nil
	}
	d.Note("the restore is confirmed by the operator")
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
