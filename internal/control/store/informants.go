package store

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/limits"
	"larkspur/internal/control/members"
	"larkspur/internal/control/oldformat"
	"larkspur/internal/serve/uplink"
)

// An informant is whatever knows a version that a restore gave up. There are three kinds: the folder that the restore is written to
// (Restore), the other controllers' folders (HearFolders), and the dispatchers (at a roll call). The restored state takes over
// each one's legacy, and goes above its version and epoch, whatever the clock says.

// legacy is what a version leaves to a restore that gives it up.
type legacy struct {
	Limits *limits.Limits `json:"limits"`
	// Later and Inherits are those of the predecessors and of the restoration.
	Later      []string        `json:"later,omitempty"`
	Inherits   []string        `json:"inherits,omitempty"`
	Registrars members.Keepers `json:"registrars,omitzero"`
	// RegistrarsRan is State.HasRegistrars.
	RegistrarsRan bool `json:"registrars_ran,omitempty"`
	// Generation is that of the controllers which saved the version. See members.State.Generation.
	Generation uint64 `json:"generation,omitempty"`
	// DefaultModel is empty until the default model is real, and has a name.
	RealModel    bool          `json:"real_model,omitempty"`
	DefaultModel string        `json:"default_model,omitempty"`
	Tags         []string      `json:"tags,omitempty"`
	Debts        []ledger.Debt `json:"debts,omitempty"`
	// Bill is the most that its machines and requests could cost.
	Bill catalog.Money `json:"bill,omitempty"`
	// TakenBack has the latest model versions that were rolled back.
	TakenBack []catalog.ModelID `json:"taken_back,omitempty"`
	// Ended has those of them that have been left no shoppers by a later command than a rollback.
	Ended []catalog.ModelID `json:"ended,omitempty"`
	// Drained names the machines that are drained, or wait to be.
	Drained []string `json:"drained,omitempty"`
	// Aims has the weights that the models of those aim for, by model and version.
	Aims map[string]map[string]int `json:"aims,omitempty"`
	// Apart has the model versions that may have machines, and that answer only the queries which name them.
	Apart []catalog.ModelID `json:"apart,omitempty"`
	// Features has the number of each version, by its ID, where a model's versions differ. uplink.Running has the others.
	Features map[string]int `json:"features,omitempty"`
	// Served has the versions of an open model that have answered callers. MayHaveShadows keeps a restored one from taking others.
	Served         []string `json:"served,omitempty"`
	MayHaveShadows bool     `json:"may_have_shadows,omitempty"`
	// UnlistedConfigs has the digests of the latest model versions to leave the list.
	UnlistedConfigs config.ModelConfigs `json:"unlisted_configs,omitempty"`
	// Prices are those that a cloud doesn't enforce, by offer, of its catalog and of the types that it has dropped.
	Prices map[string]catalog.Money `json:"prices,omitempty"`
	// Eras say which versions it descends from.
	Eras eras `json:"eras,omitempty"`
	// Uninformed says that it is of a restore that never ran, and that had heard from nothing which did.
	Uninformed bool `json:"uninformed,omitempty"`
	// Unconfirmed says that it is of a state that waited to be confirmed. Witnesses, Behind and Newcomers are that wait's.
	Unconfirmed bool     `json:"unconfirmed,omitempty"`
	Witnesses   []string `json:"witnesses,omitempty"`
	Behind      []string `json:"behind,omitempty"`
	Newcomers   []string `json:"newcomers,omitempty"`
}

func (s *State) legacy() legacy {
	l := legacy{
		Limits: &s.Limits, Later: s.Predecessors.Later, Inherits: s.Restoration.Inherits,
		Registrars: s.Settings.MemberLists().Keepers(), Generation: s.Settings.Members.Generation(),
		RealModel: s.Settings.RealModel, Tags: s.Tags(), Debts: s.owed(), Bill: s.Liability(),
		TakenBack: s.Settings.takenBack(), Prices: uncappedPrices(s.Settings.Catalog.Types), Eras: s.Eras.latest(legacyEras),
		UnlistedConfigs: s.Settings.latestUnlistedConfigs(), Apart: s.apart(), Served: s.Settings.openVersions(), MayHaveShadows: s.Settings.mayHaveShadows(),
	}
	l.Aims, l.Features = s.Settings.aimsOf(l.TakenBack), s.Settings.differingFeatures()
	l.Ended, l.Drained = s.Settings.ended(l.TakenBack), s.drained()
	l.RegistrarsRan = s.HasRegistrars()
	if r := &s.Restoration; r.Unheard { // its own epoch would pass for later than any that ran
		l.Eras, l.Uninformed = r.Heard.latest(legacyEras), !r.Informed
	}
	if u := s.Restoration.Unconfirmed; u != nil {
		l.Unconfirmed, l.Witnesses, l.Behind, l.Newcomers = true, u.Witnesses, u.Behind, u.Newcomers
	}
	maps.Copy(l.Prices, s.Settings.DroppedPrices)
	if m := s.Settings.Model(""); m != nil && l.RealModel {
		l.DefaultModel = m.Name
	}
	return l
}

func LegacyOf(used *uplink.Used) (l legacy) {
	_ = json.Unmarshal(used.Limits.Origins, &l) // what can't be read leaves nothing
	if l.Limits == nil {
		l.Limits = new(oldformat.LimitsOfLoss(limits.Stamp{Epoch: used.Epoch, Version: used.Version}, used.Limits.Budget, used.Limits.Tenants, used.Limits.Origins))
	}
	return l
}

// versionsIn returns a folder's latest version, and then the lost one that it has halted for, if any.
func versionsIn(log consensus.Identity) (known []uplink.Used) {
	_ = json.Unmarshal(log.Notes, &known) // an empty folder has none
	return known
}

// HearFolders returns a draft with what other logs know, for a state that has just been restored.
func (s *State) HearFolders(logs []consensus.Identity) *Draft {
	return s.hearFolders(NewDraft(&s.Config), logs)
}

func (s *State) hearFolders(d *Draft, logs []consensus.Identity) *Draft {
	for _, log := range logs {
		known := versionsIn(log)
		for i := range known {
			s.HearInformant(d, &known[i])
		}
		r := s.restorationIn(d) // which needs no version of its own
		unknown := slices.DeleteFunc(slices.Clone(log.Restores), func(id uint64) bool { return slices.Contains(r.Restores, id) })
		r.Restores = append(unknown, r.Restores...)
		if config.OtherCluster(log.Cluster, s.Cluster) {
			r.Replaces = append(r.Replaces, log.Cluster)
			s.goAbove(d, &uplink.Used{Epoch: log.Epoch})
		}
	}
	if d.Empty() { // so it won't be saved
		s.Restoration, d.Change.Restoration = *s.restorationIn(d), nil
	}
	return d
}

// HearInformant writes into a draft what must be kept of a version, if it is one that the restore gave up.
func (s *State) HearInformant(d *Draft, used *uplink.Used) {
	if s.SavedByReplaced(used) {
		d.outnumber(used)
		return
	}
	if r := s.restorationIn(d); s.Restoration.Unheard && used.Version == r.Source && s.Has(used) {
		if !r.Informed {
			s.EditRestoration(d).Informed = true
		}
		if s.OwesCut() && used.Limits != nil { // it may know that the source's last raise was saved
			s.keepLimits(d, *LegacyOf(used).Limits)
		}
	}
	if config.OtherCluster(used.Cluster, s.Cluster) || s.Has(used) || s.Restoration.Epoch == 0 {
		return
	}
	s.goAbove(d, used)
	// An epoch has one history, so other content under the number of a saved version was never saved.
	isUnsure := s.Restoration.SureUpTo < used.Version && used.Version <= s.Restoration.UnsureUpTo
	if used.Limits == nil || (used.Epoch > 0 && s.InEra(used.Epoch, used.Version) && !isUnsure) {
		return
	}
	left := LegacyOf(used)
	if used.Version > s.Restoration.SureUpTo {
		s.fallBack(d, *left.Limits)
	}
	s.keepLimits(d, *left.Limits)
	s.keepRealModel(d, &left)
	s.keepRegistrars(d, left.Registrars)
	s.hearWhetherRegistrarsRan(d, &left)
	s.keepNewcomers(d, left.Newcomers)
	d.keepTags(left.Tags)
	s.keepWhatRan(d, used, &left)
	s.hearHowFar(d, used, &left)
	was := *cmp.Or(d.Change.Predecessors, &s.Predecessors)
	if is := was.WithLater(left.Later); !slices.Equal(is.Later, was.Later) {
		d.Change.Predecessors = &is
		d.Note("clusters that came later under this one's tag stay uncounted")
	}
	for _, cluster := range left.Inherits {
		if known := s.restorationIn(d).Inherits; !slices.Contains(known, cluster) {
			s.EditRestoration(d).Inherits = append(slices.Clone(known), cluster)
			d.Note("the machines of cluster %s stay this one's", cluster)
		}
	}
	// Unless that it was heard is saved, an earlier version of its history would pass for news. The first roll call is saved anyway.
	isFirstHeard := !s.Restoration.Billed.has(used.Epoch, used.Version) && s.restorationIn(d).Billed.has(used.Epoch, used.Version)
	if isFirstHeard && !s.Restoration.Unheard && d.Empty() {
		d.Note("the restore has heard of version %d", used.Version)
	}
}

// keepLimits merges an informant's limits into a draft, and revokes what they call for. The leader makes the cut (KeepCut).
func (s *State) keepLimits(d *Draft, heard limits.Limits) {
	words := []catalog.Money{heard.Budget.Amount, cmp.Or(d.Change.Limits, &s.Limits).Budget.Amount}
	if s.setSinceRestore(s.Limits.Budget.Stamp) {
		heard.Budget = s.Limits.Budget.Despite(heard.Budget)
	}
	maps.DeleteFunc(heard.Tenants, func(name string, _ limits.Access) bool { return s.setSinceRestore(s.Limits.Tenants[name].Stamp) })

	is := *cmp.Or(d.Change.Limits, &s.Limits)
	is.Merge(heard)
	if higher := slices.Max(words); higher > is.Budget.Amount && !is.MayHaveHad(higher) { // another history has cut it
		is.NoteFormer(higher)
	}
	s.setLimits(d, is)
}

// setSinceRestore reports whether an operator gave a word after the restore. It is then the later one, even if the restore's clock was behind.
func (s *State) setSinceRestore(word limits.Stamp) bool {
	return word.Version > s.Restored && s.InEra(word.Epoch, word.Version)
}

func (s *State) setLimits(d *Draft, is limits.Limits) {
	was := *cmp.Or(d.Change.Limits, &s.Limits)
	if slices.Equal(Encode(is), Encode(was)) {
		return
	}
	d.Change.Limits = &is
	switch cut := is.Budget; {
	case cut == was.Budget || cut.Amount >= s.Settings.Budget:
	case cut.Undated:
		d.Note("the budget stays cut to $%.2f an hour, as in a version that was lost", cut.Amount.USD())
	default:
		d.Note("the budget stays cut to $%.2f an hour, as in version %d", cut.Amount.USD(), cut.Version)
	}
	if tenants, notes := is.Enforce(d.Settings().Tenants); len(notes) > 0 {
		d.EditSettings().Tenants, d.Notes = tenants, append(d.Notes, notes...)
	}
	if d.Empty() {
		d.Note("the limits that the restore gave up are remembered, in case a later backup is restored")
	}
}

// keepWhatRan keeps what an informant knows of machines and requests, unless a version that descends from it has been heard.
func (s *State) keepWhatRan(d *Draft, used *uplink.Used, left *legacy) {
	heard := s.restorationIn(d).Heard
	if heard.has(used.Epoch, used.Version) || len(s.Settings.Models) == 0 {
		return
	}
	types, isFinding := used.Limits.Types.Apply(nil), s.Gathering || s.Rebuilding
	billed, seen := s.restorationIn(d).Billed, sightings(used.Limits, types, left)
	isNews, isKeepsake := !billed.has(used.Epoch, used.Version), used.Limits.Types.Profiles.IsZero()
	if isNews {
		s.keepPrices(d, left.Prices)
		s.EditRestoration(d).Billed = billed.with(left.Eras)
		d.keepDebts(left)
		d.keepConfigs(left.UnlistedConfigs, used.Limits.Configs)
	}
	if isFinding && (isNews || !isKeepsake) {
		d.ListRunning(seen)
	}
	if isNews {
		s.keepServed(d, used.Limits.Running, left)
		rolledBack := d.Settings().laterRollbacks(left)
		d.keepTakenBack(left.TakenBack)
		s.repeatRollbacks(d, used, rolledBack, left.Aims, seen)
		s.keepDrains(d, used, left)
	}
	if isKeepsake { // which has no types, so another informant may yet tell more of this version
		if isNews && isFinding && !left.Uninformed && !billed.passes(used.Epoch) {
			s.startFrom(d, used.Limits.Running)
		}
		return
	}
	s.EditRestoration(d).Heard = heard.with(left.Eras)
	if s.Restoration.Unheard && !left.Uninformed && !heard.passes(used.Epoch) {
		s.EditRestoration(d).Informed = true
		s.keepPrices(d, uncappedPrices(types)) // a legacy of format 6 has none
		d.keepBill(left.Bill)
		s.startFrom(d, used.Limits.Running)
	}
}

// goAbove makes a draft's number and epoch higher than those of a version that was given up.
func (s *State) goAbove(d *Draft, used *uplink.Used) {
	ch := &d.Change
	if r := s.restorationIn(d); used.Version < r.Version && used.Epoch < r.Epoch {
		return
	}
	if used.Version >= ch.Base+ch.Skip {
		ch.Skip = used.Version - ch.Base + SkippedVersions // later ones may have been saved that no informant has
	}
	epoch := max(s.Epoch, ch.Epoch, used.Epoch) + 1
	ch.Lineage = s.Lineage
	r := s.EditRestoration(d)
	ch.Epoch, r.Epoch, r.Version = epoch, epoch, ch.Base+ch.Skip+1
	d.Note("numbered above a version that the restore gave up")
}
