package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"larkspur/internal/lab/record"
	"larkspur/internal/node"
)

const (
	// reconnect is how long the library may take to find a dispatcher that is back, and a dispatcher a registrar.
	reconnect = time.Second
	// maxLibraryShare is the share of a valid run's queries that the library may end outside the played faults.
	maxLibraryShare = 0.001
)

// Library counts the outcomes that the client library gave itself, second copies' too. The first four divide them by cause.
type Library struct {
	PlayedFault    uint64 `json:"played_fault"`
	PlayedStall    uint64 `json:"played_stall"`
	WitnessedStall uint64 `json:"witnessed_stall"`
	NoCause        uint64 `json:"no_cause"`
	// Unavailable counts those, of any cause, that said so of an ID that was sent only once.
	Unavailable uint64 `json:"unavailable"`
}

// path is the way from a client to a dispatcher, for queries of one deadline. The dispatcher with no name stands for
// queries that the library had nowhere to send.
type path struct {
	client     int
	dispatcher string
	deadline   time.Duration
}

// causes says when, and why, a path was lost.
type causes struct{ fault, played, witnessed spans }

func (c causes) any() spans { return c.fault.or(c.played).or(c.witnessed) }

// offenders sums up the cohorts of one dispatcher that broke one clause.
type offenders struct {
	count       uint64
	first, last time.Duration
}

func (o *offenders) add(sent time.Duration, e *Endings) {
	if o.count == 0 {
		o.first = sent
	}
	o.count, o.last = o.count+e.Count, max(o.last, e.LastSent)
}

// libraryOutcomes allows the library to end a query only if its way to its dispatcher was lost while it was open, and to
// call it unavailable only if the ID store was out of the client's reach as well.
func (j *judge) libraryOutcomes() {
	stalls := newStalls(j.facts)
	causesOf := memo(func(p path) causes { return j.causes(p, stalls) })
	storeLost := memo(func(p path) spans { return j.storeLost(p, stalls, causesOf) })
	for _, dispatcher := range slices.Sorted(maps.Keys(j.tally.Trails)) {
		local := j.tally.Trails[dispatcher].Local
		var causeless, unavailable offenders
		for _, cohort := range slices.SortedFunc(maps.Keys(local), func(a, b Cohort) int { return cmp.Compare(a.Bucket, b.Bucket) }) {
			e, sent := local[cohort], j.tally.start(cohort.Bucket)
			openDuring := func(s spans) bool { return s.touches(e.LastSent-j.run.ClockError-1, e.FirstEnded+j.run.ClockError) }
			switch c := causesOf(path{cohort.Client, dispatcher, cohort.Deadline}); {
			case openDuring(c.fault):
				j.Library.PlayedFault += e.Count
			case openDuring(c.played):
				j.Library.PlayedStall += e.Count
			case openDuring(c.witnessed):
				j.Library.WitnessedStall += e.Count
			default:
				j.Library.NoCause += e.Count
				causeless.add(sent, e)
			}
			if !cohort.Unavailable {
				continue
			}
			if j.Library.Unavailable += e.Count; !openDuring(storeLost(path{client: cohort.Client, deadline: cohort.Deadline})) {
				unavailable.add(sent, e)
			}
		}
		whose := fmt.Sprintf("of dispatcher %q", dispatcher)
		if dispatcher == "" {
			whose = "that it had nowhere to send"
		}
		if o := causeless; o.count > 0 {
			j.violate(LocalOutcome, o.first, "the client library ended %d queries %s, the last sent at %.3f s, with no played fault, and no stall of half a deadline, to cause it",
				o.count, whose, o.last.Seconds())
		}
		if o := unavailable; o.count > 0 {
			j.violate(Unavailable, o.first, "the client library said unavailable to %d queries %s, the last sent at %.3f s, though their IDs were sent once and a majority of registrars was in reach",
				o.count, whose, o.last.Seconds())
		}
	}
	// What a played fault costs is the scenario's own choice: one that kills every dispatcher for a while is still valid.
	l, offered := &j.Library, j.tally.Totals.Offered
	if n := l.PlayedStall + l.WitnessedStall + l.NoCause; float64(n) > maxLibraryShare*float64(offered) {
		j.Invalid = append(j.Invalid, fmt.Sprintf("outside the played faults, the client library ended %d of %d queries itself, which is over 0.1%%", n, offered))
	}
}

func (j *judge) causes(p path, stalls *stalls) (c causes) {
	if p.dispatcher == "" {
		for _, d := range j.reach.members[node.Dispatcher] {
			of := j.causes(path{p.client, d.Name, p.deadline}, stalls)
			c = causes{c.fault.or(of.fault), c.played.or(of.played), c.witnessed.or(of.witnessed)}
		}
		return causes{c.fault.widen(0, reconnect), c.played.widen(0, reconnect), c.witnessed.widen(0, reconnect)}
	}
	shortest := record.MinStall(p.deadline)
	return causes{
		fault:     j.reach.apart(node.Peer{Role: node.Dispatcher, Name: p.dispatcher}, node.Peer{Role: node.Client}),
		played:    stalls.played(p.dispatcher, shortest),
		witnessed: stalls.witnessed(stalls.clientHosts[p.client], p.dispatcher, shortest),
	}
}

// storeLost returns when a client was kept from a majority of the registrars, which it reaches through any dispatcher.
// A graceful restart is no cause by itself, but may take away the last way.
func (j *judge) storeLost(p path, stalls *stalls, causesOf func(path) causes) spans {
	shortest := record.MinStall(p.deadline)
	restarting := func(n node.Peer) spans {
		return j.reach.during(n, func(f *record.Fault) bool { return f.Kind == record.Restart })
	}
	return j.reach.all(node.Dispatcher, func(d node.Peer) spans {
		beyond := j.reach.noMajority(node.Registrar, func(r node.Peer) spans {
			stalled := stalls.played(r.Name, shortest).or(stalls.witnessed(stalls.nodeHosts[d.Name], r.Name, shortest))
			return j.reach.apart(d, r).or(restarting(r)).widen(0, reconnect).or(stalled)
		})
		return causesOf(path{p.client, d.Name, p.deadline}).any().or(restarting(d)).widen(0, reconnect).or(beyond)
	})
}

// memo returns a function that remembers what f gave.
func memo[K comparable, V any](f func(K) V) func(K) V {
	known := map[K]V{}
	return func(key K) V {
		v, ok := known[key]
		if !ok {
			v = f(key)
			known[key] = v
		}
		return v
	}
}
