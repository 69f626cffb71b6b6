package store

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/limits"
	"larkspur/internal/serve/uplink"
)

// A restore brings back a backup's settings, and gives up the versions since. The pool comes from the cloud's listings
// (package rebuild), and the facts (facts.go) from whatever still knows a later version (informants.go).

// restoration is what the state keeps of its latest restore.
type restoration struct {
	// Epoch and Version are above those of every version that is known to have been given up.
	Epoch   uint64 `json:"epoch"`
	Version uint64 `json:"version"`
	// Unheard says that the dispatchers haven't had their roll call yet.
	Unheard bool `json:"unheard,omitempty"`
	// Unconfirmed is set until the registrars or the operator have confirmed the state (confirm.go).
	Unconfirmed *unconfirmed `json:"unconfirmed,omitempty"`
	// Restarted is the version that began the latest wait after a restart of most controllers.
	Restarted uint64 `json:"restarted,omitempty"`
	// See consensus.Identity.
	Restores []uint64 `json:"restores,omitempty"`
	Replaces []string `json:"replaces,omitempty"` // once for each folder
	// Inherits names the clusters that lost most of their folders to a restore of this one. Their machines are this one's now.
	Inherits []string `json:"inherits,omitempty"`
	// Heard has the eras of the source and of the informants so far.
	Heard eras `json:"heard,omitempty"`
	// Billed has those of the informants whose debts have been taken, which a registrar tells of too.
	Billed eras `json:"billed,omitempty"`
	// Source is the version that was restored. Informed says that a folder or a dispatcher had that one, or a later one.
	Source   uint64 `json:"source,omitempty"`
	Informed bool   `json:"informed,omitempty"`
	// KnownUpTo is the latest version that the source or an informant had (missed.go). It is 0 once the cloud has been counted, or the
	// operator has confirmed the restore.
	KnownUpTo uint64 `json:"known_up_to,omitempty"`
	// The versions after SureUpTo, up to UnsureUpTo, ended a log that was restored, and may never have been saved.
	SureUpTo   uint64 `json:"sure_up_to,omitempty"`
	UnsureUpTo uint64 `json:"unsure_up_to,omitempty"`
	// Fallback lasts until it is used, or the restore is confirmed and its roll call has ended.
	Fallback *fallback `json:"fallback,omitempty"`
	// Commanded has, by model, the version of the source's last command on its versions. A restore overwrites that in SetIn.
	Commanded map[string]uint64 `json:"commanded,omitempty"`
	// Doubted has the proven versions that are apart only because they may have become shadows since the source (served.go).
	Doubted []catalog.ModelID `json:"doubted,omitempty"`
	// Drains has, by machine, the version of the informant whose drain was taken over (drains.go).
	Drains map[string]limits.Stamp `json:"drains,omitempty"`
	// RegistrarsRan says that the source or an informant knew registrars to have run (witnessed.go).
	RegistrarsRan bool `json:"registrars_ran,omitempty"`
	// Unnamed says that neither the source nor an informant had a name for the default model.
	Unnamed bool `json:"unnamed,omitempty"`
	// Lineup and Voters are of the latest lineup of registrars that the source or an informant had. GivenRegistrars are those in the
	// restored controller's flags.
	Voters          []string `json:"voters,omitempty"`
	Lineup          uint64   `json:"lineup,omitempty"`
	GivenRegistrars []string `json:"given_registrars,omitempty"`
}

// Restored is the start of a restored cluster.
type Restored struct {
	Snapshot []byte
	Version  Version
	// Budget and Tenants are what the restore would put in force, as far as the source and the folder know.
	Budget  catalog.Money
	Tenants config.Tenants
	// Kept names the cut and the revocations that the folder knew of, and the source didn't.
	Kept []string
	// OtherCluster says that the folder was another cluster's than the source.
	OtherCluster bool
}

// Restore turns a snapshot into the start of a restored cluster. folder is a snapshot of the log that it will replace.
//
// The lost controllers may have saved any number of versions since the source. A margin wouldn't do, as restoring one backup twice
// would then use the same numbers twice. So the version jumps to the time in milliseconds, which rises faster than versions do.
func Restore(source, folder []byte, now time.Time) (r Restored, err error) {
	s, err := Open(source)
	if err != nil {
		return r, err
	}
	own, err := Open(folder)
	if err != nil {
		return r, err
	}
	r.OtherCluster = own.Version.Number > 0 && own.NamedLineage().Cluster != s.NamedLineage().Cluster
	if err := s.Renumber(Millis(now), uint64(now.UnixNano())); err != nil {
		return r, err
	}
	d := s.HearFolders([]consensus.Identity{own.Identity()})
	if own.Version.Number == s.Restoration.Source { // the source can't vouch for itself that no later version ran
		s.Restoration.Informed = false
	}
	err = s.SaveDraft(d)
	r.Snapshot, r.Version, r.Kept = s.Snapshot(), s.Version, d.Notes
	sure := NewDraft(&s.Config)
	s.dropUnsure(sure)
	r.Budget, r.Tenants = sure.limitedBudget(), sure.Settings().Tenants
	return r, err
}

// Open returns a state that belongs to no controller.
func Open(snapshot []byte) (*State, error) {
	s := NewState()
	return s, s.Restore(snapshot)
}

// Renumber saves the version of a restore. It has no rented machines, its requests become debts, and a halt ends.
func (s *State) Renumber(version, id uint64) error {
	mended := NewDraft(&s.Config)
	s.DoubtFirstVersion(mended)
	doubted := mended.doubtUnweighted()
	if s.Unconfirmed() { // the earlier restore's are apart already, and no command has made a shadow since
		doubted = append(doubted, s.Restoration.Doubted...)
	}
	s.Settings, s.Membership = *mended.Settings(), *mended.Membership()
	version = max(version, s.Version.Number+1)
	ch := Change{
		Format: LatestFormat, Base: s.Version.Number, Skip: version - s.Version.Number - 1, Lineage: s.NamedLineage(),
		Reason: fmt.Sprintf("restored from version %d", s.Version.Number), Membership: &s.Membership, Retired: s.Retired, CutUnmet: s.CutPending(),
		CutFrom: s.Liability() + s.Predecessors.Bill,
		Set:     []string{BudgetSetting, DemandSetting, InTimeSetting, ProtocolSetting, CatalogSetting, WorkloadSetting},
	}
	for _, m := range s.Settings.Models {
		if m.Open() {
			continue
		}
		ch.Set = append(ch.Set, ModelSetting+m.Name, DemandSetting+ForModel+m.Name, CatalogSetting+ForModel+m.Name, WorkloadSetting+ForModel+m.Name)
	}
	for _, m := range s.All() {
		if !m.Own {
			ch.Remove = append(ch.Remove, m.Name)
		}
	}
	ch.Epoch = max(version, s.Epoch+1)
	ch.Restoration = &restoration{
		Epoch: ch.Epoch, Version: version, Unheard: true, Source: s.Version.Number, Lineup: s.Settings.Members.Handover.Number,
		Restores: append(slices.Clone(s.Restoration.Restores), id), Inherits: s.Restoration.Inherits,
		Voters: s.Settings.MemberLists().Keepers().Voters, Heard: s.Restoration.Heard.with(s.Eras.latest(legacyEras)),
		SureUpTo: s.Restoration.SureUpTo, UnsureUpTo: s.Restoration.UnsureUpTo, Fallback: s.Restoration.Fallback,
		Unnamed: len(s.Settings.Models) > 0 && s.Settings.Models[0].Name == "", Unconfirmed: s.newUnconfirmed(cmp.Or(s.Witnessed, s.Version.Number)),
		KnownUpTo: cmp.Or(s.Restoration.KnownUpTo, s.Version.Number), Commanded: s.commanded(), Doubted: doubted, RegistrarsRan: s.HasRegistrars(),
	}
	s.Debts = s.owed()
	for i, r := range s.Requests {
		s.Debts[len(s.Debts)-len(s.Requests)+i].Request = &r
	}
	s.setRequests(nil)
	s.Waits = Waits{}
	s.Restored, s.Loss, s.Rebuilding, s.Gathering = version, nil, true, true
	err, _ := s.Apply(Encode(ch.packed(&s.Config))).(error)
	return err
}

// SaveDraft saves a draft in a state that belongs to no controller, unless there is nothing in it.
func (s *State) SaveDraft(d *Draft) error {
	if d.Empty() {
		return nil
	}
	d.Change.Format = LatestFormat
	err, _ := s.Apply(Encode(d.Finish().packed(&s.Config))).(error)
	return err
}

// Identity tells the other controllers whose the state is, and what it knows as an informant.
func (s *State) Identity() consensus.Identity {
	var known []uplink.Used
	var used uplink.Used
	if s.Version.Number > 0 {
		used = uplink.UsedOf(s.Published())
		used.Cluster = s.NamedLineage().Cluster
		known = append(known, used)
	}
	if s.Loss != nil {
		known = append(known, s.Loss.Used)
	}
	return consensus.Identity{
		Cluster: s.Cluster, Becomes: used.Cluster, Epoch: s.Epoch, Restores: s.Restoration.Restores, Replaces: s.Restoration.Replaces, Notes: Encode(known),
		Restored: s.Restored,
	}
}

// Lacks reports whether a snapshot's history lacks the version in another, though no restore gave that up. So it does another cluster's.
func Lacks(snapshot, other []byte) bool {
	s, err := Open(snapshot)
	o, otherErr := Open(other)
	if err != nil || otherErr != nil || o.Cluster == "" {
		return false
	}
	if o.Cluster != s.Cluster {
		return !slices.Contains(s.Restoration.Replaces, o.Cluster)
	}
	used := &uplink.Used{Version: o.Version.Number, Hash: o.Version.Hash, Epoch: o.Epoch}
	return used.Version >= s.Eras[0].First && !s.Has(used) && !s.GivenUp(used)
}

// KnowsWhatRan reports whether an informant has told the latest restore which model versions ran, and no registrar knows of later ones.
func (s *State) KnowsWhatRan() bool {
	r := &s.Restoration
	return r.Informed && !slices.ContainsFunc(r.Billed, func(e era) bool { return !r.Heard.has(e.Epoch, e.Last) })
}

// GivenUp reports whether the latest restore was meant to lose a version that the history lacks.
func (s *State) GivenUp(used *uplink.Used) bool {
	return s.Restoration.Unheard || used.Epoch < s.Restoration.Epoch
}

// restorationIn returns a draft's restoration, to read.
func (s *State) restorationIn(d *Draft) *restoration {
	return cmp.Or(d.Change.Restoration, &s.Restoration)
}

// EditRestoration returns a restoration that is the draft's own.
func (s *State) EditRestoration(d *Draft) *restoration {
	if d.Change.Restoration == nil {
		d.Change.Restoration = new(s.Restoration)
	}
	return d.Change.Restoration
}

// OwesCut reports whether the leader has yet to cut the budget to the operator's latest word, after a restore.
func (c *Config) OwesCut() bool { return c.Limits.Budget.Amount < c.Settings.Budget }

// limitedBudget returns a draft's budget once that cut has been made.
func (d *Draft) limitedBudget() catalog.Money {
	return min(d.Settings().Budget, cmp.Or(d.Change.Limits, &d.Base.Limits).Budget.Amount)
}

// KeepCut writes that cut into a draft, and reports whether it has.
func (d *Draft) KeepCut() bool {
	if !d.Base.OwesCut() {
		return false
	}
	d.EditSettings().Budget = d.Base.Limits.Budget.Amount
	d.Note("budget set to $%.2f an hour, as it was before the restore", d.Settings().Budget.USD())
	return true
}
