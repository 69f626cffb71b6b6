package ledger

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

const (
	// maxRelease is the most instances in one call to release them, as on EC2.
	maxRelease = 1000
	// maxReleaseGap bounds releases.gap. EC2 allows five calls a second, which others in the account share.
	maxReleaseGap = 500 * time.Millisecond
	// protectedFor is how long a refusal to end an instance is believed. An operator can lift the protection at any time.
	protectedFor = time.Minute
)

// releases is the state of the calls that end instances.
//
// One instance that the cloud won't end can fail a whole call, without being named in the error. So the instances that a
// call left running wait behind all others, and are tried again in two halves. Such an instance is soon alone.
type releases struct {
	pacer
	waiting map[string]release // by ID
	// The next call may begin at next, so that a call whose reply is lost holds up no other machine.
	next time.Duration
	// gap is the least time between calls. It grows when even a call for one instance is throttled, since a cloud may
	// limit calls as well as instances, and halving would then shrink every call to one.
	gap   time.Duration
	timer node.Timer // ends a wait before the next round
}

// release is an instance that is to be ended.
type release struct {
	id string
	// price orders the releases. The dearest go first, so that a cut is met soonest under a rate limit.
	price   catalog.Money
	kind    string // its type, and so its zone
	calling bool
	// company is the most instances in its next call. It is 0 until one has failed.
	company int
	lingers bool // the cloud took the latest call with no error
	standIn bool // see SetStandIns
}

// Release has an instance ended.
// It may be called again and again. The ledger goes on trying until the cloud confirms the end.
func (l *Ledger) Release(id, machineType string, price catalog.Money) {
	if w, known := l.releases.waiting[id]; (!known || w.standIn) && !l.instances[id].ended {
		l.releases.waiting[id] = release{id: id, price: price, kind: machineType}
	}
}

// Keep stops trying to end an instance.
func (l *Ledger) Keep(id string) { delete(l.releases.waiting, id) }

// SetStandIns has some instances ended, and stops trying to end those of the previous call.
func (l *Ledger) SetStandIns(ids []string) {
	r := &l.releases
	ids = slices.Sorted(slices.Values(ids))
	maps.DeleteFunc(r.waiting, func(id string, w release) bool {
		_, stays := slices.BinarySearch(ids, id)
		return w.standIn && !stays
	})
	for _, id := range ids {
		if _, known := r.waiting[id]; !known {
			r.waiting[id], r.backoff = release{id: id, standIn: true}, backoff{}
		}
	}
}

// Protected reports whether the cloud has lately refused to end an instance.
func (l *Ledger) Protected(id string) bool { return l.env.Now() < l.instances[id].protectedUntil }

// noteProtected learns from the error of a release.
func (l *Ledger) noteProtected(err error) {
	if refusal, refused := errors.AsType[*provider.ProtectedError](err); refused {
		for _, id := range refusal.IDs {
			l.learn(provider.Instance{ID: id, Pending: true})
			i := l.instances[id]
			i.protectedUntil = l.env.Now() + protectedFor
			l.instances[id] = i
		}
	}
}

// update changes the instances that still wait, of some IDs.
func (r *releases) update(ids []string, change func(*release)) {
	for _, id := range ids {
		if w, waits := r.waiting[id]; waits {
			change(&w)
			r.waiting[id] = w
		}
	}
}

// nextCall returns as many instances as the rate limit is thought to allow: the least suspect first, then the dearest.
func (r *releases) nextCall() (ids []string) {
	var ready []release
	for _, w := range r.waiting {
		w.company = cmp.Or(w.company, maxRelease+1)
		if !w.calling {
			ready = append(ready, w)
		}
	}
	slices.SortFunc(ready, func(a, b release) int {
		return cmp.Or(b.company-a.company, cmp.Compare(b.price, a.price), cmp.Compare(a.kind, b.kind), cmp.Compare(a.id, b.id))
	})
	if len(ready) > 0 && ready[0].company == 1 { // none of these may keep the others from their turn
		return []string{ready[r.env.Rand().IntN(len(ready))].id}
	}
	for _, w := range ready {
		if w.company != ready[0].company || len(ids) == min(w.company, r.size, maxRelease) {
			break
		}
		ids = append(ids, w.id)
	}
	return ids
}

// callReleases begins one call to end instances, if any wait and the pace allows.
func (l *Ledger) callReleases(now time.Duration) {
	r := &l.releases
	if len(r.waiting) == 0 {
		r.reset()
		r.gap = 0
		return
	}
	if due := max(r.next, r.until); now < due {
		r.timer.Set(due)
		return
	}
	ids := r.nextCall()
	if len(ids) == 0 {
		return
	}
	r.next = now + max(minBackoff, r.gap)
	r.timer.Set(r.next)
	r.update(ids, func(w *release) { w.calling = true })
	finish := func() { r.update(ids, func(w *release) { w.calling = false }) }
	// A deposed leader would take its successor's machines for orphans. These were listed before it is confirmed.
	l.keeper.Confirm(func(leads bool) {
		if !leads {
			finish()
			return
		}
		l.begin().Release(ids, func(ended []string, err error) {
			finish()
			l.end("release", err)
			l.noteProtected(err)
			for _, id := range ended {
				l.learn(provider.Instance{ID: id, Ended: true})
			}
			r.next = min(r.next, now+r.gap)
			r.called(ids, len(ended), err)
			l.carryOn()
		})
	})
}

// called learns from a call that ended so many of its instances.
func (r *releases) called(ids []string, ended int, err error) {
	r.update(ids, func(w *release) { w.lingers = err == nil })
	if errors.Is(err, provider.ErrThrottled) {
		r.throttled(len(ids), gentleGrowth)
		if len(ids) > 1 {
			r.backoff = backoff{} // the bucket may hold enough for the smaller call
		} else {
			r.gap = min(max(time.Duration(gentleGrowth*float64(r.gap)), minBackoff), maxReleaseGap)
		}
		return
	}
	if ended == 0 {
		r.fail(r.env, usualGrowth)
	} else {
		r.accepted(ended)
		r.backoff = backoff{} // unlike a launch, another try costs no version
		for id, w := range r.waiting {
			if w.company > 0 { // it may have been the cloud that failed, and not these
				w.company = min(2*w.company, maxRelease)
				r.waiting[id] = w
			}
		}
	}
	if !errors.Is(err, provider.ErrNoReply) {
		r.update(ids, func(w *release) { w.company = (len(ids) - ended + 1) / 2 })
	}
}

// Lingers reports whether the cloud has agreed to end an instance, and hasn't.
func (l *Ledger) Lingers(id string) bool { return l.releases.waiting[id].lingers }
