package registrar

import (
	"slices"
	"time"

	"larkspur/internal/base/lifetime"
)

// An outlet is a process that writes answers to stock clients: a gateway or a proxy. If it is paused, or its host is suspended, an answer
// can wait in its kernel and leave at any later time. That answer's ID must not expire meanwhile.
//
// So a registrar keeps a trail of the keys that it has granted to each outlet. The invariant is that a grant stays in the trail, and its key
// in the table, until there is proof that its answer can no longer leave. The grant is then settled. There are four proofs:
//
//   - The outlet has run for settleSpan since the grant. By then it has delivered the answer, dropped it, or asked for the key again.
//   - It has said, as it stopped, that it has no answer left.
//   - Another process has its lock, or a gateway, proxy or registrar runs on a later boot of its host. See package lifetime.
//   - The operator has given the word, with 'larkspur members release-ids'.
//
// Silence and a closed connection prove nothing. Nor does the fate of the dispatcher through which a proxy got its keys. Trails go to the
// disk and to the registrars that copy this one (trails.go). A key that stays unsettled is anchored in the table (anchors.go).
// See journal/silent-gateways.md.

const (
	// settleSpan is longer than a grant lets a response leave.
	settleSpan = Window + Patience
	// A trail is made of stretches, each with the keys of up to stretchSpan.
	stretchSpan = time.Second
	// A stretch is anchored once it is anchorAfter old. An outlet that has crashed is usually proved gone sooner, by its restart.
	anchorAfter = 30 * time.Second
	// An outlet with an empty trail counts as absent after absentAfter of silence, and is forgotten after forgetOutletAfter.
	absentAfter, forgetOutletAfter = 3 * idleReportEvery, 10 * time.Minute
)

// pulse follows the signs of an outlet's life.
type pulse struct {
	since, last time.Duration // of the latest series of signs, which has no gap over Window
	hasBegun    bool
}

// beat takes a time at which the outlet was running. That is when it sent a frame, and not when the frame came.
func (p *pulse) beat(at time.Duration) {
	if !p.hasBegun || at-p.last > Window {
		*p = pulse{at, at, true}
	}
	p.last = max(p.last, at)
}

// settled returns the time up to which the outlet's grants are settled by this series, or longAgo.
func (p *pulse) settled() time.Duration {
	if p.last-p.since < settleSpan {
		return longAgo
	}
	return p.last - settleSpan
}

// outlet is what a registrar knows of one gateway or proxy.
type outlet struct {
	id uint64
	outletState
	heard   time.Duration
	settled time.Duration // every grant up to this time is
	trail   []*stretch
	spare   []Key         // for the next stretch, so that steady load allocates little
	noteAt  time.Duration // when its state should next be given to the disk
	// firstList numbers the first of the disk's lists that has it, or is 0. That was made at listedAt.
	firstList int
	listedAt  time.Duration
	// inherited has the keys of its trail while the registrar copies others. See unknownOf.
	inherited map[Key]bool
	// repeated has the stretch of each key that has been granted again while it lags. See renewals.go.
	repeated map[Key]*stretch
}

// outletState is the part of an outlet that goes to the disk and into copies.
type outletState struct {
	slot    lifetime.Slot
	sender  uint32 // of a proxy's first key, which names its tenant
	isProxy bool
	ended   bool // there is proof that it has
	absent  bool // it has no trail, and has long been silent or has been released by the operator
	// inDoubt says that some grants to it may be missing here, since a registrar has lost power. See doubt.go.
	inDoubt bool
}

// stretch is a part of a trail.
type stretch struct {
	of          *outlet
	began, last time.Duration // its first and last grants came no later
	keys        []Key
	// foreign says that it comes from the disk or from a copy.
	foreign bool
	// anchored is when it was last given to the anchoring, or 0. isSettled says that it has left its trail.
	anchored  time.Duration
	isSettled bool
	isQueued  bool
}

// outlets is all that a registrar knows of them.
type outlets struct {
	server   *Server
	byID     map[uint64]*outlet
	all      []*outlet // the same, in a fixed order
	reviewed time.Duration
	listing
	anchoring
	// These are as of the last review.
	silent, inDoubt int
	overdrawn       map[uint32]bool // the tenants whose proxies get no new keys; nil unless the room is crowded
}

// get returns the outlet with that ID, which may be new.
func (ol *outlets) get(id uint64) *outlet {
	o := ol.byID[id]
	if o == nil {
		o = &outlet{id: id, heard: ol.server.started, settled: longAgo}
		ol.byID[id], ol.all = o, append(ol.all, o)
		ol.listChanged = true
	}
	return o
}

// hear takes a sign of an outlet's life, and the time up to which its grants are settled.
func (ol *outlets) hear(o *outlet, slot lifetime.Slot, isProxy bool, settled, now time.Duration) {
	if o.absent || o.slot != slot || o.isProxy != isProxy {
		o.absent, o.slot, o.isProxy, o.noteAt = false, slot, isProxy, now
	}
	o.heard = now
	ol.settle(o, settled)
	ol.noteIfDue(o, now)
}

// add puts a key that has just been granted in the outlet's trail.
func (ol *outlets) add(o *outlet, key Key, sender uint32, now time.Duration) {
	n := len(o.trail)
	if n == 0 || now-o.trail[n-1].began >= stretchSpan || o.trail[n-1].foreign {
		o.trail = append(o.trail, &stretch{of: o, began: now, keys: o.spare})
		if o.absent {
			o.noteAt, ol.listChanged = now, true
		}
		o.spare, o.heard, o.absent, n = nil, now, false, n+1
		if o.isProxy && o.sender == 0 {
			o.sender, o.noteAt = sender, now
		}
	}
	st := o.trail[n-1]
	st.keys, st.last = append(st.keys, key), now
}

// settle takes proof that the outlet's grants up to that time are settled.
func (ol *outlets) settle(o *outlet, until time.Duration) {
	if until <= o.settled {
		return
	}
	o.settled = until
	if until >= ol.server.started {
		ol.account(o)
	}
	had := len(o.trail)
	o.trail = slices.DeleteFunc(o.trail, func(st *stretch) bool {
		st.isSettled = st.last <= until
		if st.isSettled {
			o.dropRepeats(st)
		}
		switch {
		case !st.isSettled:
		case st.anchored != 0:
			ol.enqueue(st)
		default:
			o.spare, st.keys = st.keys[:0], nil
		}
		return st.isSettled
	})
	if len(o.trail) < had {
		o.inherited = nil
		ol.noteSettled(o, o.settled)
	}
}

// end takes proof that the outlet has ended.
func (ol *outlets) end(o *outlet) {
	if !o.ended {
		o.ended = true
		ol.settle(o, ol.server.env.Now())
		ol.note(o)
	}
}

// release takes the operator's word, which was given at that time, for the outlets that were silent then and still are.
//
// An outlet may have been silent only here, behind a partition, and have served on. Others take what is settled here for proof, so the word
// settles little more than the grants that this registrar knows of, and none from after it was given.
func (ol *outlets) release(given time.Duration) {
	now := ol.server.env.Now()
	for _, o := range ol.all {
		silentSince, latest := min(given, now)-Window, o.heard
		if o.heard >= silentSince {
			continue
		}
		for _, st := range o.trail {
			latest = max(latest, st.last)
		}
		ol.settle(o, min(latest+Window, silentSince))
		if len(o.trail) == 0 {
			o.absent = true
			ol.noteSettled(o, now) // anchored keys have gone to the disk again since their grants
		}
		ol.note(o)
	}
}

// review runs with each of the server's reviews. It anchors or frees some more keys, and once in stretchSpan it looks at every outlet.
func (ol *outlets) review(now time.Duration) {
	ol.work()
	if now-ol.reviewed < stretchSpan {
		return
	}
	ol.reviewed = now
	ol.endThoseWithSuccessors(now)
	ol.silent = 0
	ol.all = slices.DeleteFunc(ol.all, func(o *outlet) bool {
		if o.ended { // a grant may have been on its way
			ol.settle(o, now)
		}
		if o.inherited != nil && ol.server.recovery.caughtUp() {
			o.inherited = nil
		}
		if len(o.trail) == 0 {
			o.spare, o.repeated = nil, nil
		}
		ol.anchorOld(o, now)
		if !o.absent && len(o.trail) == 0 && !o.inDoubt && now-o.heard > absentAfter {
			o.absent = true
			ol.note(o)
		}
		ol.noteIfDue(o, now)
		isForgotten := o.absent && len(o.trail) == 0 && now-o.heard > forgetOutletAfter
		if isForgotten {
			delete(ol.byID, o.id)
		}
		return isForgotten
	})
	ol.reviewList(now)
	ol.reviewDoubt()
	ol.reviewShares(now)
}

// endThoseWithSuccessors ends each silent outlet that another one proves to be gone.
func (ol *outlets) endThoseWithSuccessors(now time.Duration) {
	isSilent := func(o *outlet) bool { return !o.ended && !o.absent && now-o.heard > stretchSpan }
	if !slices.ContainsFunc(ol.all, isSilent) {
		return
	}
	latest := map[uint64]*outlet{} // by lock, and by host
	for _, o := range ol.all {
		for _, place := range [...]uint64{o.slot.Lock, o.slot.Host} {
			if latest[place] == nil || o.slot.Claimed > latest[place].slot.Claimed {
				latest[place] = o
			}
		}
	}
	for _, o := range ol.all {
		for _, next := range [...]*outlet{latest[o.slot.Lock], latest[o.slot.Host]} {
			// Slots are ordered by a wall clock, which may have been set back. So the successor must also be the later one to be heard.
			if isSilent(o) && next.slot.Follows(o.slot) && next.heard > o.heard {
				ol.end(o)
				ol.endCompanions(o, next, isSilent)
			}
		}
	}
}

// endCompanions ends the silent outlets that have gone with a gateway: those in its process, or after a reboot all those on its host.
// A proxy's end proves nothing of others, since any client can make a slot up.
func (ol *outlets) endCompanions(gone, next *outlet, isSilent func(*outlet) bool) {
	if gone.isProxy || next.isProxy {
		return
	}
	for _, o := range ol.all {
		wentWithIt := o.slot.Boot == gone.slot.Boot && (o.slot.Claimed == gone.slot.Claimed || next.slot.Boot != gone.slot.Boot)
		if wentWithIt && isSilent(o) && next.heard > o.heard {
			ol.end(o)
		}
	}
}

// Kept is what a registrar keeps for gateways and proxies that are silent.
type Kept struct {
	// IDs counts the IDs that don't expire, and Part is how much of the registrar's memory they take, from 0 to 1.
	IDs  int     `json:"ids,omitempty"`
	Part float64 `json:"part,omitempty"`
	// Silent counts the gateways and proxies that they are kept for.
	Silent int `json:"silent,omitempty"`
	// Crowded says that they take more than the room that is set aside for them, so some new IDs may be refused.
	Crowded bool `json:"crowded,omitempty"`
	// Awaited counts the gateways and proxies that must be accounted for before the registrar votes, since it may have lost IDs of theirs.
	Awaited int `json:"awaited,omitempty"`
}

func (ol *outlets) kept() Kept {
	s, t := ol.server, ol.server.keys
	k := Kept{IDs: t.anchors, Part: float64(t.anchors) / float64(t.capacity()), Silent: ol.silent, Crowded: t.isCrowded() || ol.overdrawn != nil}
	if s.env.Now()-s.started > 2*LookBack { // by when those that run have been heard
		k.Awaited = ol.inDoubt
	}
	return k
}

// reviewShares finds the tenants whose silent proxies take too much. Any client can say that it is a proxy, and vanish. Its keys are kept
// all the same, so that tenant's proxies are refused new ones before it can fill the table for the others. A tenant is overdrawn if
// the table or the trails are crowded, and its proxies have more than its share of the room for anchors.
func (ol *outlets) reviewShares(now time.Duration) {
	const keysPerOutlet = 16 // the memory of an outlet, in keys
	const copiesPerKey = 8   // a key may be in several trails, and in one for each renewal until its outlet lags
	s, inTrails := ol.server, 0
	ol.overdrawn = nil
	for _, o := range ol.all {
		for _, st := range o.trail {
			if o.isProxy && st.anchored != 0 {
				inTrails += len(st.keys)
			}
		}
	}
	if !s.keys.isCrowded() && inTrails <= copiesPerKey*s.keys.capacity()/anchorDivisor {
		return
	}
	s.warn(now, "the IDs of silent gateways and proxies take over a 32nd of this registrar's memory until 'larkspur members release-ids'")
	ol.overdrawn = map[uint32]bool{}
	taken := map[uint32]int{}
	for _, o := range ol.all {
		for _, st := range o.trail {
			if o.isProxy && st.anchored != 0 {
				tenant, share := s.quota.tenantOf(o.sender)
				taken[tenant] += len(st.keys) + keysPerOutlet
				ol.overdrawn[tenant] = float64(taken[tenant]) > share*float64(s.keys.capacity()/anchorDivisor)
			}
		}
	}
}

// admits reports whether the outlet, which may be nil, may have a new key for that sender.
func (ol *outlets) admits(o *outlet, sender uint32) bool {
	if len(ol.overdrawn) == 0 || o == nil || !o.isProxy {
		return true
	}
	tenant, _ := ol.server.quota.tenantOf(sender)
	return !ol.overdrawn[tenant]
}
