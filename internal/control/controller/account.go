package controller

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

const (
	// refusalCooldown is how long a type isn't asked for after the cloud has refused it.
	refusalCooldown = 30 * time.Second
	// refusalMemory is how long after that the type is still taken to be unreliable: ten tries.
	refusalMemory = 10 * refusalCooldown
	// maxFirstListing is how long a new leader waits for the last page of its first listing, if it knows the terms. The saved
	// version already counts every machine but the orphans, and replacements must be booting 20 s after a fault.
	maxFirstListing = 3 * time.Second
)

// account is what the leader of one term has learned from the cloud. The saved version says what may be billed
// (requests.go). The account collects the evidence that lets a version say less, from the calls in calls.go.
//
// No stale or partial listing takes any of that evidence back.
type account struct {
	leader *leader
	calls
	launches launches
	releases releases

	bucket provider.Bucket // an estimate of the cloud's, for launches
	terms  *provider.Terms // nil until they are known
	listed bool            // the terms are known, and so are the orphans unless the first listing was slow or failed

	instances map[string]instance // by ID
	// orphans has each instance of the cluster's that isn't in the saved version, by ID.
	// They come of a restore from a backup, a cloud that went back, or a stale listing of what an earlier leader released.
	orphans map[string]provider.Instance
	// news names the machines whose instance changed in a way that no round has dealt with yet.
	news          map[string]struct{}
	changed       bool                     // there is news for which no round has been started
	cooldownUntil map[string]time.Duration // by type
	foreigners    foreigners
	// countingSince is a time by which all was asked for that a founding or a restore may not know of.
	countingSince time.Duration
	adopted       bool // machines have joined a restored pool in this term
}

// instance is what is known of one machine at the cloud.
type instance struct {
	launchedBy    time.Duration // no earlier than the start of its bill; Never while that may be to come
	ended, warned bool
	endedBy       time.Duration // if ended
	reclaimAt     time.Duration // if warned
	listing       int           // the number of the listing that was latest when the cloud last spoke of it
}

func newAccount(l *leader) *account {
	a := &account{
		leader: l, calls: newCalls(l.env), instances: map[string]instance{}, news: map[string]struct{}{},
		orphans: map[string]provider.Instance{}, cooldownUntil: map[string]time.Duration{},
		foreigners: foreigners{predecessors: map[string]struct{}{}, prices: map[string]catalog.Money{}},
	}
	a.launches = launches{
		pacer: newPacer(l.env), attempts: map[string]*attempt{}, inherited: l.state.Version.Number, last: l.env.Now(), faults: map[string]int{},
	}
	a.releases = releases{pacer: newPacer(l.env), waiting: map[string]release{}, timer: l.env.NewTimer(a.call)}
	if l.opts.Provider != nil {
		if terms := l.opts.Provider.Terms(); terms != nil {
			a.setTerms(terms)
		}
		l.opts.Provider.Watch(a.hearNotice)
	}
	return a
}

func (a *account) setTerms(terms *provider.Terms) { a.terms, a.bucket.Limit = terms, terms.Launches }

func (a *account) close() {
	if p := a.leader.opts.Provider; p != nil {
		p.Watch(nil)
	}
}

// ended reports whether the cloud has said that a machine has ended.
func (a *account) ended(m Machine) bool { return a.instances[m.id()].ended }

func (a *account) warned(m Machine) bool { return a.instances[m.id()].warned }

// billed reports whether the cloud may still be billing for an instance.
func (a *account) billed(id string) bool {
	i := a.instances[id]
	return !i.ended || a.terms == nil || a.leader.env.Now()-a.terms.MinimumBill < i.launchedBy
}

func (a *account) orphansPrice() (sum catalog.Money) {
	for id, orphan := range a.orphans {
		if !a.leader.state.owns(orphan) && a.billed(id) {
			sum += orphan.MaxPrice
		}
	}
	return sum
}

// sells reports whether the cloud has such a type. Until it has said, the saved catalog is believed.
func (a *account) sells(machineType *catalog.Type) bool {
	if a.terms == nil {
		known := func(t catalog.Type) bool { return plainType(t.Name) == plainType(machineType.Name) }
		return a.leader.opts.Provider != nil && slices.ContainsFunc(a.leader.state.Settings.Catalog.Types, known)
	}
	return a.terms.Sells(machineType)
}

// scarce reports whether the cloud has none of a type to rent just now, as far as is known.
func (a *account) scarce(machineType string, now time.Duration) bool {
	plain := plainType(machineType)
	until, refused := a.cooldownUntil[plain]
	return (a.terms != nil && slices.Contains(a.terms.SoldOut, plain)) || (refused && now < until) || a.stuck(plain, now)
}

// lastRefused reports whether the cloud has refused a type, and launched none since.
func (a *account) lastRefused(machineType string) bool {
	_, refused := a.cooldownUntil[plainType(machineType)]
	return refused
}

func (a *account) refusedLately(machineType string, now time.Duration) bool {
	until, refused := a.cooldownUntil[plainType(machineType)]
	return refused && now < until+refusalMemory
}

// learn adds what the cloud has said of an instance.
func (a *account) learn(got provider.Instance) {
	i, known := a.instances[got.ID]
	if !known {
		i.launchedBy = node.Never
	}
	i.listing = a.listings
	if !got.Pending {
		i.launchedBy = min(i.launchedBy, a.leader.env.Now()-got.Age)
	}
	if got.Ended && !i.ended {
		i.ended, i.endedBy = true, a.leader.env.Now()
		discard(&a.releases.waiting, got.ID)
		a.announce(got.ID)
	}
	a.instances[got.ID] = i
}

// announce has the next round look at an instance's machine.
func (a *account) announce(id string) {
	if m, saved := a.leader.state.withID(id); saved {
		a.news[m.Name], a.changed = struct{}{}, true
	}
}

func (a *account) hearNotice(n provider.Notice) {
	a.learn(provider.Instance{ID: n.ID})
	if i := a.instances[n.ID]; !i.warned {
		i.warned, i.reclaimAt = true, a.leader.env.Now()+n.Left
		a.instances[n.ID] = i
		a.announce(n.ID)
		a.listRetry = backoff{} // the listing may say that the type is sold out, before replacements are chosen
		a.call()
	}
}

// readPage learns from one page of a listing. After the last, it forgets the instances that no longer matter.
func (a *account) readPage(page provider.Page) {
	saved := &a.leader.state.Config
	a.setTerms(&page.Terms)
	for _, got := range page.Instances {
		if _, ours := saved.withID(got.ID); !ours && saved.foreign(got.Token) && !a.leader.state.inherited(got.Token) {
			a.readForeign(got)
			continue
		}
		if !a.leader.traced(max(saved.marked(got.Token), saved.marked(got.Mark))) {
			return
		}
		// A listing that can't be stale outweighs an end that was confirmed: the cloud may have lost its record of that.
		if i := a.instances[got.ID]; i.ended && !got.Ended && a.listingFrom > i.endedBy+a.terms.Lag {
			i.ended = false
			a.instances[got.ID] = i
		}
		a.learn(got)
		r, open := saved.request(got.Token)
		if saved.owns(got) && !open {
			discard(&a.orphans, got.ID)
			continue
		}
		nameless := clusterOf(got.Token) == got.Token
		a.foreigners.nameless = a.foreigners.nameless || nameless
		if open {
			try := a.attempt(r)
			try.listed[got.ID], try.unnamed = struct{}{}, try.unnamed || (got.Machine.Name == "" && !got.Ended)
			if saved.wants(r) {
				continue
			}
		} else if got.Ended && !nameless && !saved.Uncounted && saved.Doubted == 0 && a.orphans[got.ID].ID == "" {
			continue // an earlier leader held its money for as long as it was billed
		} else if a.billed(got.ID) {
			a.orphans[got.ID] = got
			if saved.Uncounted {
				continue // a round adopts it or releases it
			}
		}
		a.release(got.ID, got.Type, got.MaxPrice)
	}
	if page.Next != "" {
		return
	}
	a.listed, a.listedFrom, a.changed = true, a.listingFrom, a.changed || !a.listed
	for id, i := range a.instances {
		if !a.billed(id) {
			discard(&a.orphans, id)
		}
		// A stale listing may lack an instance that is new, and otherwise only one that has long ended.
		if i.listing < a.listings && (!a.billed(id) || a.listingFrom-a.terms.Lag > i.launchedBy) {
			delete(a.foreigners.prices, id)
		}
		if _, counts := a.foreigners.prices[id]; !counts && i.listing < a.listings && len(saved.Requests) == 0 {
			_, ours := saved.withID(id)
			if _, orphan := a.orphans[id]; !ours && !orphan {
				delete(a.instances, id)
			}
		}
	}
}
