package controller

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"larkspur/internal/control/consensus"
	"larkspur/internal/serve/uplink"
)

// A restore brings back a backup's settings, and gives up the versions since. The pool comes from the cloud's listings
// (rebuild.go), and budget cuts and revocations from whatever still knows a later version (witnesses.go).

// restoration is what the state keeps of its latest restore.
type restoration struct {
	// Epoch and Version are above those of every version that is known to have been given up.
	Epoch   uint64 `json:"epoch"`
	Version uint64 `json:"version"`
	// Unheard says that the dispatchers haven't had their roll call yet.
	Unheard bool `json:"unheard,omitempty"`
	// See consensus.Identity.
	Restores []uint64 `json:"restores,omitempty"`
	Replaces []string `json:"replaces,omitempty"` // once for each folder
	// Inherits names the clusters that lost most of their folders to a restore of this one. Their machines are this one's now.
	Inherits []string `json:"inherits,omitempty"`
	// Lineup is the number of the latest lineup of registrars that the source or a witness had. GivenRegistrars are those in the
	// restored controller's flags.
	Lineup          uint64   `json:"lineup,omitempty"`
	GivenRegistrars []string `json:"given_registrars,omitempty"`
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
	if err := s.renumber(millis(now), uint64(now.UnixNano())); err != nil {
		return r, err
	}
	d := s.hearFolders([]consensus.Identity{own.identity()})
	err = s.apply(d)
	r.Snapshot, r.Version, r.Kept = s.Snapshot(), s.Version, d.notes
	return r, err
}

// open returns a state that belongs to no controller.
func open(snapshot []byte) (*state, error) {
	s := newState()
	return s, s.Restore(snapshot)
}

// renumber saves the version of a restore. It has no rented machines and no requests, and a halt ends.
func (s *state) renumber(version, id uint64) error {
	version = max(version, s.Version.Number+1)
	ch := change{
		Format: latestFormat, Base: s.Version.Number, Skip: version - s.Version.Number - 1, Lineage: s.adopt(),
		Reason: fmt.Sprintf("restored from version %d", s.Version.Number), Membership: &s.Membership, Retired: s.Retired, CutUnmet: s.CutPending(),
		Set: []string{budgetSetting, demandSetting, inTimeSetting, protocolSetting, catalogSetting, workloadSetting},
	}
	for _, m := range s.Settings.Models {
		if m.Open() {
			continue
		}
		ch.Set = append(ch.Set, modelSetting+m.Name, demandSetting+forModel+m.Name, catalogSetting+forModel+m.Name, workloadSetting+forModel+m.Name)
	}
	for _, m := range s.all() {
		if !m.Own {
			ch.Remove = append(ch.Remove, m.Name)
		}
	}
	ch.Epoch = max(version, s.Epoch+1)
	ch.Restoration = &restoration{
		Epoch: ch.Epoch, Version: version, Unheard: true, Lineup: s.Settings.Members.Handover.Number,
		Restores: append(slices.Clone(s.Restoration.Restores), id), Inherits: s.Restoration.Inherits,
	}
	s.setRequests(nil)
	s.Waits = waits{}
	s.Restored, s.Loss, s.Rebuilding = version, nil, true
	err, _ := s.Apply(encode(ch.packed(&s.Config))).(error)
	return err
}

// apply saves a draft in a state that belongs to no controller, unless there is nothing in it.
func (s *state) apply(d *draft) error {
	if d.empty() {
		return nil
	}
	d.change.Format = latestFormat
	err, _ := s.Apply(encode(d.finish().packed(&s.Config))).(error)
	return err
}

// identity tells the other controllers whose the state is, and what it knows as a witness.
func (s *state) identity() consensus.Identity {
	var known []uplink.Used
	var used uplink.Used
	if s.Version.Number > 0 {
		used = uplink.UsedOf(s.published())
		used.Cluster = s.adopt().Cluster
		known = append(known, used)
	}
	if s.Loss != nil {
		known = append(known, s.Loss.Used)
	}
	return consensus.Identity{
		Cluster: s.Cluster, Becomes: used.Cluster, Epoch: s.Epoch, Restores: s.Restoration.Restores, Replaces: s.Restoration.Replaces, Notes: encode(known),
	}
}

// finishRestore is consensus.Options.FinishRestore. The registrars are this controller's, since the old ones' hosts may be
// what was lost.
func (c *Controller) finishRestore(snapshot []byte, others []consensus.Identity) ([]byte, error) {
	s, err := open(snapshot)
	if err != nil {
		return nil, err
	}
	given := c.opts.Initial.Registrars
	s.Restoration.GivenRegistrars = given
	s.Settings.setMemberLists(s.Settings.memberLists().Restored(s.Version.Number))
	d := s.hearFolders(others)
	r := cmp.Or(d.change.Restoration, &s.Restoration)
	for _, name := range r.Replaces {
		folders := len(r.Replaces) - len(slices.DeleteFunc(slices.Clone(r.Replaces), func(x string) bool { return x == name }))
		if 2*folders > len(others)+1 && !slices.Contains(r.Inherits, name) { // with fewer, that cluster may live on elsewhere
			r.Inherits = append(r.Inherits, name)
		}
	}
	if d.settings().memberLists().YieldTo(given) {
		d.editSettings().Registrars = given
		d.note("the registrars are now %s", strings.Join(given, ", "))
	}
	err = s.apply(d)
	return s.Snapshot(), err
}

// givenUp reports whether the latest restore was meant to lose a version that the history lacks.
func (s *state) givenUp(used *uplink.Used) bool {
	return s.Restoration.Unheard || used.Epoch < s.Restoration.Epoch
}

func (s *state) editRestoration(d *draft) *restoration {
	if d.change.Restoration == nil {
		d.change.Restoration = new(s.Restoration)
	}
	return d.change.Restoration
}

// owesCut reports whether the leader has yet to cut the budget to the operator's latest word, after a restore.
func (c *Config) owesCut() bool { return c.Limits.Budget.Amount < c.Settings.Budget }

// keepCut writes that cut into a draft, and reports whether it has.
func (d *draft) keepCut() bool {
	if !d.base.owesCut() {
		return false
	}
	d.editSettings().Budget = d.base.Limits.Budget.Amount
	d.note("budget set to $%.2f an hour, as it was before the restore", d.settings().Budget.USD())
	return true
}

// afterRestore makes operators' requests wait until a restore has its final budget, or until that is overdue.
func (c *Controller) afterRestore(serve func(json.RawMessage, func(json.RawMessage))) func(json.RawMessage, func(json.RawMessage)) {
	return func(request json.RawMessage, reply func(json.RawMessage)) {
		overdue := c.env.Now() + rollCallFor + adoptWithin
		var try func()
		try = func() {
			if c.inOffice() && (c.state.owesCut() || c.state.Restoration.Unheard) && c.env.Now() < overdue {
				c.env.NewTimer(try).Set(c.env.Now() + roundEvery/5)
				return
			}
			serve(request, reply)
		}
		try()
	}
}
