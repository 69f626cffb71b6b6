package ledger

import (
	"errors"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

const (
	// listEvery is the time between listings. It finds an orphan, or a reclaim that came unannounced, well within 10 s.
	listEvery = 2 * time.Second
	// maxFirstListing is how long a new leader waits for the last page of its first listing, if it knows the terms. A version
	// that is whole already counts every machine, and replacements must be booting 20 s after a fault.
	maxFirstListing = 3 * time.Second
)

// listings is what the cloud has said of its instances.
type listings struct {
	// listing says that a call for a page is under way.
	listing bool
	begun   int    // how many listings have been begun
	page    string // the next to ask for
	// listRetry says when the next page, or the next listing, may be asked for.
	listRetry backoff
	// listingFrom is when the latest listing was begun, and listedFrom when the latest that got to its last page was.
	listingFrom, listedFrom time.Duration

	terms     *provider.Terms     // nil until they are known
	listed    bool                // see Listed
	changed   bool                // there is news for which the keeper hasn't been woken
	instances map[string]instance // by ID
	// orphans has each instance of the cluster's that isn't in the saved version, by ID.
	// They come of a restore from a backup, a cloud that went back, or a stale listing of what an earlier leader released.
	orphans map[string]provider.Instance
}

// instance is what is known of one machine at the cloud.
type instance struct {
	launchedBy time.Duration // no earlier than the start of its bill; Never while that may be to come
	// ended says that the cloud has confirmed its end, and warned that it has had a notice.
	ended, warned  bool
	endedBy        time.Duration // if ended
	reclaimAt      time.Duration // if warned
	protectedUntil time.Duration // see Protected
	listing        int           // the number of the listing that was latest when the cloud last spoke of it
}

func (l *Ledger) setTerms(terms *provider.Terms) {
	l.terms, l.launches.bucket.Limit = terms, terms.Launches
}

// Terms returns the cloud's terms, or nil until they are known.
func (l *Ledger) Terms() *provider.Terms { return l.terms }

// Listed reports whether the terms are known. So are the orphans then, unless the first listing was slow or failed.
func (l *Ledger) Listed() bool { return l.listed }

// Ended reports whether the cloud has said that an instance has ended.
func (l *Ledger) Ended(id string) bool { return l.instances[id].ended }

// ReclaimAt returns when an instance's notice ends, if it has had one.
func (l *Ledger) ReclaimAt(id string) (at time.Duration, warned bool) {
	return l.instances[id].reclaimAt, l.instances[id].warned
}

// Billed reports whether the cloud may still be billing for an instance.
// That includes one of which nothing is known, since only the cloud's word may free any money.
func (l *Ledger) Billed(id string) bool {
	i := l.instances[id]
	if !i.ended || l.terms == nil {
		return true
	}
	now := l.env.Now()
	return now-l.terms.MinimumBill < i.launchedBy || now < i.endedBy+l.terms.Hold
}

// OrphansPrice returns the most that the cloud bills for the cluster's instances that the saved version lacks.
// That includes those which its debts may yet launch.
func (l *Ledger) OrphansPrice() catalog.Money {
	sum := l.owed()
	for id, orphan := range l.orphans {
		if !l.keeper.Owns(orphan) && l.Billed(id) {
			sum += orphan.MaxPrice
		}
	}
	return sum
}

// Orphans returns those of them that run, and aren't being released.
func (l *Ledger) Orphans() (running []provider.Instance) {
	for id, orphan := range l.orphans {
		if _, going := l.releases.waiting[id]; !going && !l.Ended(id) && !l.keeper.Owns(orphan) {
			running = append(running, orphan)
		}
	}
	return running
}

// OrphansNames returns the machines' names of all orphans, whether or not they are being released.
func (l *Ledger) OrphansNames() map[string]bool {
	names := map[string]bool{}
	for _, orphan := range l.orphans {
		names[orphan.Machine.Name] = true
	}
	return names
}

// learn adds what the cloud has said of an instance.
func (l *Ledger) learn(got provider.Instance) {
	i, known := l.instances[got.ID]
	if !known {
		i.launchedBy = node.Never
	}
	i.listing = l.begun
	if !got.Pending {
		i.launchedBy = min(i.launchedBy, l.env.Now()-got.Age)
	}
	if got.Ended && !i.ended {
		i.ended, i.endedBy = true, l.env.Now()
		delete(l.releases.waiting, got.ID)
		l.changed = l.keeper.Changed(got.ID) || l.changed
	}
	l.instances[got.ID] = i
}

// hearNotice takes the cloud's warning of a reclaim. Of several for one instance, the earliest end stands.
func (l *Ledger) hearNotice(n provider.Notice) {
	l.learn(provider.Instance{ID: n.ID})
	if i := l.instances[n.ID]; !i.warned || l.env.Now()+n.Left < i.reclaimAt {
		i.warned, i.reclaimAt = true, l.env.Now()+n.Left
		l.instances[n.ID] = i
		l.changed = l.keeper.Changed(n.ID) || l.changed
		l.listRetry = backoff{} // the listing may say that the type is sold out, before replacements are chosen
		l.Call()
	}
}

// callListing asks for the next page, or begins the next listing, if that is due.
func (l *Ledger) callListing(now time.Duration) {
	if l.terms != nil && now >= l.began+maxFirstListing && l.keeper.Saved().Whole {
		l.listed = true
	}
	if l.listing || now < l.listRetry.until {
		return
	}
	l.listing = true
	if l.page == "" {
		l.begun, l.listingFrom = l.begun+1, now
	}
	l.begin().List(l.page, func(page provider.Page, err error) {
		l.listing = false
		if !l.end("list", err) {
			if !errors.Is(err, provider.ErrNoReply) && !errors.Is(err, provider.ErrThrottled) {
				l.page = "" // the page's name may be what is wrong
			}
			l.listRetry.fail(l.env, usualGrowth)
			return
		}
		l.readPage(page)
		l.page, l.listRetry = page.Next, (backoff{})
		if l.page == "" {
			l.listRetry.until = l.env.Now() + listEvery
		}
		l.carryOn()
	})
}

// readPage learns from one page of a listing.
func (l *Ledger) readPage(page provider.Page) {
	saved := l.keeper.Saved()
	l.setTerms(&page.Terms)
	for _, got := range page.Instances {
		switch {
		case !l.keeper.Lists(got.ID) && l.keeper.Foreign(got.Token):
			l.readForeign(&saved, got)
		case l.keeper.Vet(got):
			l.readOwn(&saved, got)
		default:
			return
		}
	}
	if page.Next == "" {
		l.listed, l.listedFrom, l.changed = true, l.listingFrom, l.changed || !l.listed
		l.forget(&saved)
	}
}

// readOwn learns from an instance of this cluster's, and has it released if no version has a place for it.
func (l *Ledger) readOwn(saved *Saved, got provider.Instance) {
	// A listing that can't be stale outweighs an end that was confirmed: the cloud may have lost its record of that.
	if i := l.instances[got.ID]; i.ended && !got.Ended && l.listingFrom > i.endedBy+l.terms.Lag {
		i.ended = false
		l.instances[got.ID] = i
	}
	l.learn(got)
	l.readOwed(saved, got)
	_, orphaned := l.orphans[got.ID]
	request := slices.IndexFunc(saved.Requests, func(r provider.Request) bool { return r.Token == got.Token })
	switch {
	case request >= 0:
		l.attempt(saved.Requests[request]).listed[got.ID] = struct{}{}
		if l.keeper.Wants(saved.Requests[request]) {
			return
		}
	case l.keeper.Owns(got):
		delete(l.orphans, got.ID)
		return
	case got.Ended && !orphaned && saved.NoOrphans:
		return // Vet has found its launch in this history, so an earlier leader held its money for as long as it was billed
	case l.Billed(got.ID):
		l.orphans[got.ID] = got
		if saved.Rebuilding {
			return // the keeper adopts it or releases it
		}
	}
	l.Release(got.ID, got.Type, got.MaxPrice)
}

// forget drops the instances that no longer matter, at the end of a listing.
func (l *Ledger) forget(saved *Saved) {
	for id, i := range l.instances {
		if !l.Billed(id) {
			delete(l.orphans, id)
		}
		if i.listing == l.begun {
			continue
		}
		// A stale listing may lack an instance that is new, and otherwise only one that has long ended.
		if !l.Billed(id) || l.listingFrom-l.terms.Lag > i.launchedBy {
			delete(l.foreigners.prices, id)
		}
		_, foreign := l.foreigners.prices[id]
		_, orphan := l.orphans[id]
		stillCounted := foreign || orphan
		if !stillCounted && len(saved.Requests) == 0 && !l.keeper.Lists(id) {
			delete(l.instances, id)
		}
	}
}
