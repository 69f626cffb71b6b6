package controller

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/consensus"
	"larkspur/internal/serve/uplink"
)

// A restore gives up the versions since its source, but not a budget cut or a revocation that a witness knows of. It hears
// three kinds: the folder that it is written to (Restore), the other controllers' folders (finishRestore), and the
// dispatchers (rollcall.go). It also goes above each one's version and epoch, whatever the clock says.

// restoration is what the state keeps of its latest restore.
type restoration struct {
	// Epoch and Version are above those of every version that is known to have been given up.
	Epoch   uint64 `json:"epoch"`
	Version uint64 `json:"version"`
	// From is the source's version.
	From uint64 `json:"from"`
	// Unheard says that the dispatchers haven't had their roll call yet.
	Unheard bool `json:"unheard,omitempty"`
	// Budget is the lowest that a witness knows, if that is below the source's. The leader cuts to it.
	Budget *catalog.Money `json:"budget,omitempty"`
	Cut    origin         `json:"cut,omitzero"`
	// Tokens has the hashes of the tenants' tokens in the source. Only those can have been revived.
	Tokens []string `json:"tokens,omitempty"`
	// See consensus.Identity.
	Restores []uint64 `json:"restores,omitempty"`
	Replaces []string `json:"replaces,omitempty"` // once for each folder
	// Inherits names the clusters that lost most of their folders to a restore of this one. Their machines are this one's now.
	Inherits []string `json:"inherits,omitempty"`
}

// Restored is the start of a restored cluster.
type Restored struct {
	Snapshot []byte
	Version  Version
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
	s, err := open(source)
	if err != nil {
		return r, err
	}
	own, err := open(folder)
	if err != nil {
		return r, err
	}
	r.OtherCluster = own.Version.Number > 0 && own.adopt().Cluster != s.adopt().Cluster
	if err := s.renumber(max(millis(now), s.Version.Number+1), uint64(now.UnixNano())); err != nil {
		return r, err
	}
	d := s.hearFolders([]consensus.Identity{own.identity()})
	r.Kept = d.notes
	err = s.apply(d)
	r.Snapshot, r.Version = s.Snapshot(), s.Version
	return r, err
}

// Renumber turns a snapshot into the same configuration under a later version, as a restore that no witness has added to.
func Renumber(data []byte, version uint64) ([]byte, error) {
	s, err := open(data)
	if err == nil {
		err = s.renumber(version, version)
	}
	return s.Snapshot(), err
}

// open returns a state that belongs to no controller.
func open(snapshot []byte) (*state, error) {
	s := &state{Config: newConfig(), onSaved: func() {}}
	return s, s.Restore(snapshot)
}

// renumber saves the version of a restore. Machines that were still queued are dropped, and a halt ends.
func (s *state) renumber(version, id uint64) error {
	if version <= s.Version.Number {
		return fmt.Errorf("version %d is not above the backup's, %d", version, s.Version.Number)
	}
	ch := change{
		Format: latestFormat, Base: s.Version.Number, Skip: version - s.Version.Number - 1, Lineage: s.adopt(),
		Reason: fmt.Sprintf("restored from version %d", s.Version.Number), Membership: &s.Membership, Retired: s.Retired,
		Set: []string{budgetSetting, demandSetting, inTimeSetting, protocolSetting, catalogSetting, workloadSetting},
	}
	for _, m := range s.Settings.Models {
		ch.Set = append(ch.Set, modelSetting+m.Name, demandSetting+forModel+m.Name, catalogSetting+forModel+m.Name, workloadSetting+forModel+m.Name)
	}
	for _, m := range s.all() {
		if s.queued(m) {
			ch.Remove = append(ch.Remove, m.Name)
		}
	}
	ch.Epoch, ch.Predecessors = max(version, s.Epoch+1), new(s.Predecessors)
	ch.Predecessors.Sought = true
	ch.Restoration = &restoration{
		Epoch: ch.Epoch, Version: version, From: s.Version.Number, Unheard: true,
		Restores: append(slices.Clone(s.restoration.Restores), id), Inherits: s.restoration.Inherits,
	}
	if cut, pending := s.keptCut(); pending {
		ch.Restoration.Budget, ch.Restoration.Cut = &cut, s.restoration.Cut
	}
	for _, t := range s.Settings.Tenants {
		if t.TokenHash != "" {
			ch.Restoration.Tokens = append(ch.Restoration.Tokens, t.TokenHash)
		}
	}
	s.waits = (waits{})
	if s.setSinceRestore(budgetSetting) {
		s.origins.Given = s.SetIn[budgetSetting]
	}
	s.restored, s.loss, s.Uncounted = version, nil, true
	err, _ := s.Apply(encode(ch)).(error)
	return err
}

// apply saves a draft in a state that belongs to no controller, unless there is nothing in it.
func (s *state) apply(d *draft) error {
	if d.empty() {
		return nil
	}
	d.change.Format = latestFormat
	err, _ := s.Apply(encode(d.finish())).(error)
	return err
}

// identity tells the other controllers whose the state is, and what it knows as a witness.
func (s *state) identity() consensus.Identity {
	var known []uplink.Used
	becomes := ""
	if s.Version.Number > 0 {
		becomes = s.adopt().Cluster
		used := uplink.UsedOf(s.published())
		used.Cluster = becomes
		known = append(known, used)
	}
	if s.loss != nil {
		known = append(known, s.loss.Used)
	}
	return consensus.Identity{
		Cluster: s.Cluster, Becomes: becomes, Epoch: s.Epoch, Restores: s.restoration.Restores, Replaces: s.restoration.Replaces, Notes: encode(known),
	}
}

// finishRestore is consensus.Options.FinishRestore. The registrars are this controller's, since the old ones' hosts may be
// what was lost.
func (c *Controller) finishRestore(snapshot []byte, others []consensus.Identity) ([]byte, error) {
	s, err := open(snapshot)
	if err != nil {
		return nil, err
	}
	d := s.hearFolders(others)
	r := cmp.Or(d.change.Restoration, &s.restoration)
	for _, name := range r.Replaces {
		folders := len(r.Replaces) - len(slices.DeleteFunc(slices.Clone(r.Replaces), func(x string) bool { return x == name }))
		if 2*folders > len(others)+1 && !slices.Contains(r.Inherits, name) { // with fewer, that cluster may live on elsewhere
			r.Inherits = append(r.Inherits, name)
		}
	}
	given := c.opts.Initial.Registrars
	if len(given) > 0 && !slices.Equal(slices.Sorted(slices.Values(given)), slices.Sorted(slices.Values(s.Settings.Registrars))) {
		d.editSettings().Registrars = given
		d.note("the registrars are now %s", strings.Join(given, ", "))
	}
	err = s.apply(d)
	return s.Snapshot(), err
}

// hearFolders returns a draft with what other logs know, for a state that has just been restored.
func (s *state) hearFolders(logs []consensus.Identity) *draft {
	d, r := newDraft(&s.Config), &s.restoration
	for _, log := range logs {
		var known []uplink.Used
		_ = json.Unmarshal(log.Notes, &known) // an earlier release has none
		for i := range known {
			s.hearWitness(d, &known[i])
		}
		if config.OtherCluster(log.Cluster, s.Cluster) {
			r.Replaces = append(r.Replaces, log.Cluster)
			s.goAbove(d, &uplink.Used{Epoch: log.Epoch})
		}
		for _, id := range log.Restores {
			if !slices.Contains(r.Restores, id) {
				r.Restores = slices.Insert(r.Restores, 0, id)
			}
		}
	}
	if d.change.Restoration != nil {
		d.change.Restoration.Restores, d.change.Restoration.Replaces = r.Restores, r.Replaces
	}
	return d
}

// inherited reports whether a token is of a cluster that a restore has put an end to.
func (s *state) inherited(token string) bool {
	return slices.Contains(s.restoration.Inherits, clusterOf(token))
}

// givenUp reports whether the latest restore was meant to lose a version that the history lacks.
func (s *state) givenUp(used *uplink.Used) bool {
	if used.Epoch == 0 {
		return s.restoration.Unheard || used.Version < s.restoredAbove()
	}
	return s.restoration.Unheard || used.Epoch < s.restoration.Epoch
}

func (s *state) restoredAbove() uint64 { return max(s.restored, s.restoration.Version) }

// hearWitness writes into a draft what must be kept of a version, if it is one that the restore gave up.
func (s *state) hearWitness(d *draft, used *uplink.Used) {
	if config.OtherCluster(used.Cluster, s.Cluster) || s.has(used) || s.restoration.Epoch == 0 {
		return
	}
	s.goAbove(d, used)
	// An epoch has one history, so other content under one of its numbers was never saved.
	if used.Limits == nil || s.tooOld(used.Epoch, used.Version) || (used.Epoch > 0 && s.inEra(used.Epoch, used.Version)) {
		return
	}
	o := origins{Revoked: origin{Version: used.Version}, Since: used.Version} // if an earlier release made the version
	if len(used.Limits.Origins) > 0 {
		o = origins{}
		_ = json.Unmarshal(used.Limits.Origins, &o) // without them nothing is kept
	}
	if b := used.Limits.Budget; b != nil && !slices.Contains(o.Lapsed, lapsed{*b, o.Budget}) {
		o.Lapsed = append(o.Lapsed, lapsed{*b, o.Budget})
	}
	o.Lapsed = slices.DeleteFunc(o.Lapsed, func(b lapsed) bool {
		return b.Budget < 0 || !s.binds(b.Origin, budgetSetting)
	})
	for _, b := range o.Lapsed {
		if b.Budget < *cmp.Or(cmp.Or(d.change.Restoration, &s.restoration).Budget, &s.Settings.Budget) {
			r := s.editRestoration(d)
			r.Budget, r.Cut = &b.Budget, b.Origin
			d.note("the budget stays cut to $%.2f an hour, as in version %d", b.Budget.USD(), used.Version)
		}
	}
	s.keepRevocations(d, used.Limits.Tenants, &o)
	s.remember(d, &o, used.Limits.Tenants)
	d.hearOfLater(o.Later)
	for _, cluster := range o.Inherits {
		if known := cmp.Or(d.change.Restoration, &s.restoration).Inherits; !slices.Contains(known, cluster) {
			s.editRestoration(d).Inherits = append(slices.Clone(known), cluster)
			d.note("the machines of cluster %s stay this one's", cluster)
		}
	}
}

// remember writes into a draft what a witness knows, since it may bear on the next restore's source in another way than on this one's.
func (s *state) remember(d *draft, o *origins, known config.Tenants) {
	more := cmp.Or(d.change.Witnessed, &origins{})
	void := slices.DeleteFunc(o.Void, func(h string) bool {
		return slices.Contains(s.origins.Void, h) || slices.Contains(more.Void, h) || len(s.origins.Void) >= maxVoid
	})
	budgets := slices.DeleteFunc(o.Lapsed, func(b lapsed) bool {
		return slices.Contains(s.origins.Lapsed, b) || slices.Contains(more.Lapsed, b) || len(s.origins.Lapsed) >= maxLapsed
	})
	// The source may have revoked the default tenant too, but before the next one's let it back in.
	revoked := defaultRevoked(known) && defaultRevoked(d.settings().Tenants) && s.offHistory(o.Revoked) &&
		o.Revoked.Version > max(s.origins.Revoked.Version, more.Revoked.Version)
	// The witness's record of void tokens may not go back to the next source either.
	shorter := o.Since > max(s.origins.Since, more.Since)
	if len(void)+len(budgets) == 0 && !revoked && !shorter {
		return
	}
	if shorter {
		more.Since, more.Valid = o.Since, o.Valid
		for _, t := range known {
			if h := voided(t.TokenHash); h != "" && !slices.Contains(more.Valid, h) {
				more.Valid = append(more.Valid, h)
			}
		}
	}
	if revoked {
		more.Revoked = o.Revoked
	}
	more.Void, more.Lapsed = append(more.Void, void...), append(more.Lapsed, budgets...)
	d.change.Witnessed = more
	if d.empty() {
		d.note("the limits that the restore gave up are remembered, in case a later backup is restored")
	}
}

// goAbove makes a draft's number and epoch higher than those of a version that was given up.
func (s *state) goAbove(d *draft, used *uplink.Used) {
	ch := &d.change
	if used.Version < ch.Base+ch.Skip && used.Epoch < cmp.Or(ch.Restoration, &s.restoration).Epoch {
		return
	}
	if used.Version >= ch.Base+ch.Skip {
		ch.Skip = used.Version - ch.Base + skippedVersions // later ones may have been saved that no witness has
	}
	epoch := max(s.Epoch, ch.Epoch, used.Epoch) + 1
	ch.Lineage = s.Lineage
	r := s.editRestoration(d)
	ch.Epoch, r.Epoch, r.Version = epoch, epoch, ch.Base+ch.Skip+1
	d.note("numbered above a version that the restore gave up")
}

func (s *state) editRestoration(d *draft) *restoration {
	if d.change.Restoration == nil {
		d.change.Restoration = new(s.restoration)
	}
	return d.change.Restoration
}

// keepRevocations takes out of a draft the source's tokens that a witness has revoked. Where its origins don't go back to the
// source, every token that its list of tenants lacks counts as revoked.
func (s *state) keepRevocations(d *draft, known config.Tenants, o *origins) {
	list, notes := slices.Clone(d.settings().Tenants), len(d.notes)
	if defaultRevoked(known) && !defaultRevoked(list) && s.binds(o.Revoked, tenantSetting+config.DefaultTenant) {
		if len(list) == 0 {
			list = config.Tenants{{Name: config.DefaultTenant, Weight: 1}}
		}
		list[0].Revoked = true
		d.note("tenant %s stays revoked", config.DefaultTenant)
	}
	for i, t := range slices.Backward(list) {
		switch {
		case !slices.Contains(s.restoration.Tokens, t.TokenHash):
		case honours(known, t.TokenHash), (o.Since <= s.restoration.From || slices.Contains(o.Valid, voided(t.TokenHash))) && !slices.Contains(o.Void, voided(t.TokenHash)):
		case known.Index(t.Name) >= 0:
			list[i].TokenHash = ""
			d.note("the replaced token of tenant %s stays void, so it needs a new one", t.Name)
		default:
			list = slices.Delete(list, i, i+1)
			d.note("tenant %s stays revoked", t.Name)
		}
	}
	if len(list) == 1 && !list[0].Revoked {
		list = nil
	}
	if len(d.notes) > notes {
		d.editSettings().Tenants = list
	}
}

func (s *state) setSinceRestore(setting string) bool { return s.SetIn[setting] > s.restored }

// keptCut returns the budget that the leader has yet to cut to after a restore.
func (s *state) keptCut() (budget catalog.Money, pending bool) {
	if b := s.restoration.Budget; b != nil && *b < s.Settings.Budget && !s.setSinceRestore(budgetSetting) {
		return *b, true
	}
	return 0, false
}

// keepCut writes that cut into a draft, and reports whether it has. It first waits for the cloud's listing, since the cut
// has probably released some of the restored pool already, and to hear which requested machines serve.
func (l *leader) keepCut(d *draft, now time.Duration) bool {
	budget, pending := l.state.keptCut()
	known := l.opts.Provider == nil || (l.account.listed && (len(l.state.Requests) == 0 || l.health.informed(now)))
	if !pending || (!known && now < l.health.began+cloudTimeout) {
		return false
	}
	d.editSettings().Budget = budget
	d.note("budget set to $%.2f an hour, as it was before the restore", budget.USD())
	return true
}

// afterRestore makes operators' requests wait until a restore has its final budget, or until that is overdue.
func (c *Controller) afterRestore(serve func(json.RawMessage, func(json.RawMessage))) func(json.RawMessage, func(json.RawMessage)) {
	return func(request json.RawMessage, reply func(json.RawMessage)) {
		overdue := c.env.Now() + rollCallFor + cloudTimeout
		var try func()
		try = func() {
			if _, pending := c.state.keptCut(); c.inOffice() && (pending || c.state.restoration.Unheard) && c.env.Now() < overdue {
				c.env.NewTimer(try).Set(c.env.Now() + roundEvery/5)
				return
			}
			serve(request, reply)
		}
		try()
	}
}
