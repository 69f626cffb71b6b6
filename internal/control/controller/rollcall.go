package controller

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/members"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/uplink"
)

// When a majority of controllers returns with old or empty disks, the latest versions may be gone from the log. The
// dispatchers still know of them: each says, as it joins, which version it has used. If that one isn't in the history,
// the controllers halt: they save nothing, send no config snapshots and leave the cloud alone, until an operator restores the
// cluster. Dispatchers keep serving on what they have. The cloud's record of what was launched and released is evidence too.
//
// That news must come before the first new version, which would take a lost one's number. So after a majority has
// restarted, the elected controller holds a roll call before it starts to lead: it waits for each dispatcher to join.

const (
	// rollCallFor is how long the membership's dispatchers have to answer. A running one tries every controller several
	// times a second, and a try that meets a host which was down takes 1.5 s, so this allows for two of those.
	rollCallFor = 4 * time.Second
	// minRollCall is how long dispatchers that the membership lacks have, as an old or empty log knows nothing of them. It
	// lets a running one try each of five controllers three times.
	minRollCall = 500 * time.Millisecond
)

// vet judges the version that a dispatcher has used, and reports whether the dispatcher may be sent another. It may halt the
// controllers, or begin a roll call to save what the dispatcher knows.
func (c *Controller) vet(dispatcher string, used *uplink.Used) bool {
	s := &c.state
	if s.Has(used) {
		return true
	}
	news := store.NewDraft(&s.Config)
	s.HearInformant(news, used)
	// Anyone with a dispatcher's credentials can name a version. One without a proof is believed only if it may well be lost.
	believed := s.Proven(used) || (c.rollCall != nil && s.Restoration.Unheard)
	switch {
	case config.OtherCluster(used.Cluster, s.Cluster):
		// After a majority has restarted, it may be the controllers who have another cluster's disks.
		if c.rollCall != nil && !s.Restoration.Unheard &&
			slices.ContainsFunc(s.Membership.Dispatchers, func(d config.Dispatcher) bool { return d.Name == dispatcher }) {
			c.rollCall.suspect(store.Loss{Dispatcher: dispatcher, Used: *used})
		}
		return false
	case !believed:
		if c.rollCall != nil && !s.GivenUp(used) {
			c.rollCall.suspect(store.Loss{Dispatcher: dispatcher, Used: *used}) // the old disks may have another key
		}
		return s.GivenUp(used) && used.Version < s.Version.Number
	case !s.GivenUp(used) && !s.SavedByReplaced(used):
		c.halt(store.Loss{Dispatcher: dispatcher, Used: *used})
		return false
	case !news.Empty():
		if c.rollCall == nil {
			c.leaveOffice()
			c.rollCall = newRollCall(c)
			c.rollCall.inEpoch = true // a new one would stop the renting until the cloud had been counted again
		}
		c.rollCall.informants[used.Hash] = used
	}
	return true
}

// traced judges a version that launched or released one of the cluster's instances. If the history lacks it, the leader resigns
// and traced returns false: to halt, or after a restore to go above that version. A deposed leader can save neither.
func (l *leader) traced(version uint64) bool {
	s, used := &l.state, uplink.Used{Version: version}
	if version > l.lostOnCloud && !s.InEra(0, version) {
		l.lostOnCloud = version
	}
	switch {
	case version < max(s.Restored, s.Restoration.Version, s.Eras[0].First) || s.InEra(0, version):
		return true
	case l.resigned:
	case s.Rebuilding:
		l.leaveOffice()
		l.rollCall = newRollCall(l.Controller)
		l.rollCall.informants[used.Hash] = &used
	default:
		l.halt(store.Loss{Used: used})
	}
	return false
}

// rollCall is the start of a term in which the log may have gone back.
type rollCall struct {
	c *Controller
	// answered names the dispatchers that have joined, whether they were taken or turned away.
	answered map[string]bool
	// vouching names the dispatchers that were running before, and have a version of this history.
	vouching map[string]bool
	// unproven is a dispatcher's word that would show a loss. It counts only if no dispatcher vouches for the controllers'
	// history.
	unproven *store.Loss
	// informants has the versions that a restore gave up, by hash.
	informants map[string]*uplink.Used
	keepsakes  map[string]*uplink.Used // the version in each registrar's, by address
	vetted     []string                // the registrar whose answer began the roll call, if any
	trail      members.Trail           // which only a restore follows
	timer      node.Timer
	began      time.Duration
	saving     bool     // the roll call's version
	inEpoch    bool     // it has begun its epoch, or needs none
	joins      []*link  // to admit at the end
	edits      []func() // to try again at the end
}

func newRollCall(c *Controller) *rollCall {
	r := &rollCall{
		c: c, answered: map[string]bool{}, vouching: map[string]bool{}, informants: map[string]*uplink.Used{}, keepsakes: map[string]*uplink.Used{},
		began: c.env.Now(),
	}
	r.timer = c.env.NewTimer(r.review)
	r.timer.Set(r.began + minRollCall)
	r.trail = members.NewTrail(c.env, c.state.KeepsakeName(), func() {
		if c.rollCall == r {
			r.review()
		}
	})
	r.followTrail()
	r.trail.Keepsakes(c.state.Settings.MemberLists())
	return r
}

// followTrail returns what the registrars have told a restore, and false while some have yet to answer.
func (r *rollCall) followTrail() (end members.TrailEnd, ended bool) {
	s := &r.c.state
	if !s.Restoration.Unheard {
		return end, true
	}
	return r.trail.Follow(s.Settings.MemberLists(), s.Restoration.Lineup, s.Restoration.GivenRegistrars)
}

// hear takes a dispatcher that has been vetted.
func (r *rollCall) hear(k *link) {
	r.answered[k.join.Name] = true
	if k.join.Used.Version > 0 {
		r.vouching[k.join.Name] = true
	}
	r.joins = append(slices.DeleteFunc(r.joins, func(old *link) bool { return old.closed }), k)
	r.review()
}

// suspect takes the answer of a dispatcher that has been turned away.
func (r *rollCall) suspect(claim store.Loss) {
	r.answered[claim.Dispatcher], r.unproven = true, &claim
	r.review()
}

// review ends the roll call if it can.
func (r *rollCall) review() {
	c, silent, lasted := r.c, r.silent(), r.c.env.Now()-r.began
	allOfNewCluster := c.state.Version.Number == 0 && c.opts.Dispatchers > 0 && len(r.answered) >= c.opts.Dispatchers
	_, trailEnded := r.followTrail()
	switch {
	case r.saving, lasted < minRollCall && !allOfNewCluster:
	case !trailEnded:
		r.timer.Set(c.env.Now() + roundEvery)
	case !r.hearKeepsakes():
	case len(silent) > 0 && !r.inEpoch && lasted < rollCallFor:
		r.timer.Set(r.began + rollCallFor)
	case r.unproven != nil && len(r.vouching) == 0:
		c.halt(*r.unproven)
	default:
		r.conclude(silent)
	}
}

// silent returns the membership's dispatchers that haven't answered.
func (r *rollCall) silent() (names []string) {
	for _, d := range r.c.state.Membership.Dispatchers {
		if !r.answered[d.Name] {
			names = append(names, d.Name)
		}
	}
	return names
}

// conclude saves a version that begins a new epoch and keeps what the informants know, and then starts to lead.
func (r *rollCall) conclude(silent []string) {
	c, s := r.c, &r.c.state
	d := store.NewDraft(&s.Config)
	if !r.inEpoch && s.Version.Number > 0 {
		r.beginEpoch(d, silent)
		s.DoubtFirstVersion(d)
		if !s.Restoration.Unheard {
			s.AwaitRegistrars(d, r.keepsakes)
		}
	}
	for _, used := range r.latestFirst() {
		s.HearInformant(d, used)
	}
	end, _ := r.followTrail()
	s.HearRegistrars(d, end)
	s.HearNewcomers(d, r.vetted)
	s.HearWitnesses(d, r.keepsakes)
	s.EndFallback(d)
	if d.Empty() {
		c.lead()
		r.close()
		return
	}
	r.saving = true
	c.env.Log().Warn(d.Finish().Reason)
	c.propose(&d.Change, func(result any, err error) {
		r.saving = false
		if c.rollCall == r && err == nil && result == nil {
			r.inEpoch = true
			r.review()
		} else if c.rollCall == r {
			r.timer.Set(c.env.Now() + roundEvery)
		}
	})
}

// latestFirst returns the informants in the order in which to hear them. An earlier version of one history is then no news, so it
// can't bring back what the operator has since undone.
func (r *rollCall) latestFirst() (informants []*uplink.Used) {
	for _, hash := range sets.Sorted(r.informants) {
		informants = append(informants, r.informants[hash])
	}
	slices.SortStableFunc(informants, func(a, b *uplink.Used) int {
		return cmp.Or(cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(b.Version, a.Version))
	})
	return informants
}

// beginEpoch also skips the numbers that lost versions may have. Even a dispatcher that answers may lack the last
// one. If a silent one has used a lost version, the controllers halt when it joins.
func (r *rollCall) beginEpoch(d *store.Draft, silent []string) {
	s, ch, now := &r.c.state, &d.Change, store.Millis(r.c.opts.Clock())
	d.Note("numbers skipped: a majority of controllers restarted")
	if len(silent) > 0 {
		d.Note("they didn't hear which version is in use at %s", strings.Join(silent, ", "))
	}
	// The clock keeps one old disk from leading to the same numbers twice.
	switch {
	case s.Restoration.Unheard && len(silent) == 0 && now <= ch.Base: // the restore has just numbered it
	case (s.Restored > 0 || ch.Base > math.MaxUint32) && now > ch.Base: // the numbers follow the clock, and the next restore must find them behind it
		ch.Skip = now - ch.Base
	case s.Epoch > 0 && s.Restored == 0 && now > s.Epoch: // a record has 32 bits for a reply's version
		ch.Skip = store.SkippedVersions + now - s.Epoch
	default:
		ch.Skip = store.SkippedVersions
	}
	ch.Lineage = s.NamedLineage()
	ch.Epoch = max(now, s.Epoch+1)
	if s.Key == "" {
		ch.Key = r.c.newKey()
	}
	if s.Restoration.Unheard {
		s.EditRestoration(d).Unheard = false
	}
}

// close ends the roll call. The joins and edits that waited go to the new leader, or are turned away if there is none.
func (r *rollCall) close() {
	r.timer.Set(node.Never)
	r.c.rollCall = nil
	for _, k := range r.joins {
		if !k.closed {
			r.c.greet(k)
		}
	}
	for _, retry := range r.edits {
		retry()
	}
}

// halt saves the evidence of a loss, so that it outlasts this term and the dispatcher. A deposed leader also meets
// versions that it lacks, but can't save anything.
func (c *Controller) halt(evidence store.Loss) {
	c.leaveOffice()
	c.halting = true
	c.propose(&store.Change{Loss: &evidence}, func(any, error) {
		c.halting = false
		c.takeOffice()
	})
}
