package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/record"
)

const (
	// reconnect is how long the client library may take to find a dispatcher that is back, and a dispatcher to find a
	// registrar.
	reconnect = time.Second
	// The library must stop sending to a dispatcher that it has lost within noticeDeadlines of a query's deadlines, or
	// minNotice if that is longer.
	noticeDeadlines, minNotice = 3, 250 * time.Millisecond
	// maxStalledShare is the share of a valid run's queries that stalls may make the library end.
	maxStalledShare = 0.001
)

// Library counts the outcomes that the client library gave itself, second attempts' too. The first four divide them by cause.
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

// libraryOutcomes allows the library to end a query only if its dispatcher had just been lost or was stalled, or it had no
// dispatcher at all. It may call the query unavailable only if the ID store was out of the client's reach as well.
func (j *judge) libraryOutcomes() {
	stalls := newStalls(j.facts)
	causesOf := memo(func(p path) causes { return j.causes(p, stalls) })
	strandedBy := memo(func(p path) causes { return j.stranded(p, causesOf) })
	storeLost := memo(func(p path) spans { return j.storeLost(p, stalls, causesOf) })
	for _, dispatcher := range slices.Sorted(maps.Keys(j.tally.Trails)) {
		local := j.tally.Trails[dispatcher].Local
		var causeless, unavailable offenders
		for _, cohort := range slices.SortedFunc(maps.Keys(local), func(a, b Cohort) int { return cmp.Compare(a.Bucket, b.Bucket) }) {
			e, sent := local[cohort], j.tally.start(cohort.Bucket)
			openDuring := func(s spans) bool { return s.touches(e.LastSent-j.run.ClockError-1, e.FirstEnded+j.run.ClockError) }
			own, stranded := causesOf(path{cohort.Client, dispatcher, cohort.Deadline}), strandedBy(path{client: cohort.Client, deadline: cohort.Deadline})
			justLost := func(f *record.Fault) bool {
				lost := f.Role == node.Dispatcher && f.Cuts(node.Client) && slices.Contains(f.Nodes, dispatcher)
				return lost && openDuring(spans{{f.At, f.Until}}) &&
					e.LastDue <= f.At+max(noticeDeadlines*cohort.Deadline, minNotice)+j.run.ClockError
			}
			if dispatcher == "" {
				own = stranded
			}
			switch {
			case cohort.JustBack || slices.ContainsFunc(j.reach.faults, justLost) || openDuring(stranded.fault):
				j.Library.PlayedFault += e.Count
			case openDuring(own.played):
				j.Library.PlayedStall += e.Count
			case openDuring(own.witnessed):
				j.Library.WitnessedStall += e.Count
			default:
				j.Library.NoCause += e.Count
				causeless.add(sent, e)
			}
			if !cohort.Unavailable {
				continue
			}
			j.Library.Unavailable += e.Count
			if !cohort.JustBack && !openDuring(storeLost(path{client: cohort.Client, deadline: cohort.Deadline})) {
				unavailable.add(sent, e)
			}
		}
		whose := fmt.Sprintf("of dispatcher %q", dispatcher)
		if dispatcher == "" {
			whose = "that it had nowhere to send"
		}
		if o := causeless; o.count > 0 {
			j.violateOver(LocalOutcome, o.first, throughout(o.first, o.last), "the client library ended %d queries %s, the last sent at %.3f s, though it could reach a dispatcher, and neither a fault that had just begun nor a stall of half a deadline hit theirs",
				o.count, whose, o.last.Seconds())
		}
		if o := unavailable; o.count > 0 {
			j.violateOver(Unavailable, o.first, throughout(o.first, o.last), "the client library said unavailable to %d queries %s, the last sent at %.3f s, though their IDs were sent once and a majority of registrars was in reach",
				o.count, whose, o.last.Seconds())
		}
	}
	// What a played fault costs is the scenario's own choice: one that kills every dispatcher for a while is still valid.
	l, offered := &j.Library, j.tally.Totals.Offered
	if n := l.PlayedStall + l.WitnessedStall; float64(n) > maxStalledShare*float64(offered) {
		j.Invalid = append(j.Invalid, fmt.Sprintf("stalls made the client library end %d of %d queries itself, which is over 0.1%%", n, offered))
	}
}

// causes returns when a path was cut by a fault, or stalled for long enough to end its queries.
func (j *judge) causes(p path, stalls *stalls) causes {
	shortest := record.MinStall(p.deadline)
	return causes{
		fault:     j.reach.apart(node.Peer{Role: node.Dispatcher, Name: p.dispatcher}, node.Peer{Role: node.Client}),
		played:    stalls.played(p.dispatcher, shortest),
		witnessed: stalls.witnessed(stalls.clientHosts[p.client], p.dispatcher, shortest),
	}
}

// stranded returns when a client could reach no working dispatcher, and the time to reconnect after that: through faults
// alone, with played stalls too, and with witnessed ones too. A graceful restart is no cause by itself, but may take away
// the last dispatcher.
func (j *judge) stranded(p path, causesOf func(path) causes) causes {
	through := func(lost func(causes) spans) spans {
		of := func(d node.Peer) spans { return lost(causesOf(path{p.client, d.Name, p.deadline})) }
		none := j.reach.all(node.Dispatcher, func(d node.Peer) spans { return of(d).or(j.reach.restarting(d)) })
		return none.within(atLeast(1, j.reach.each(node.Dispatcher, of))).widen(0, reconnect)
	}
	return causes{
		fault:     through(func(c causes) spans { return c.fault }),
		played:    through(func(c causes) spans { return c.fault.or(c.played) }),
		witnessed: through(causes.any),
	}
}

// storeLost returns when a client was kept from a majority of the registrars, which it reaches through any dispatcher.
// A graceful restart is no cause by itself, but may take away the last way.
func (j *judge) storeLost(p path, stalls *stalls, causesOf func(path) causes) spans {
	shortest := record.MinStall(p.deadline)
	var caused spans
	lost := func(n node.Peer, cause spans) spans {
		caused = caused.or(cause)
		return cause.or(j.reach.restarting(n).widen(0, reconnect))
	}
	noWay := j.reach.all(node.Dispatcher, func(d node.Peer) spans {
		beyond := j.reach.noMajority(node.Registrar, func(r node.Peer) spans {
			stalled := stalls.played(r.Name, shortest).or(stalls.witnessed(stalls.nodeHosts[d.Name], r.Name, shortest))
			return lost(r, j.reach.apart(d, r).widen(0, reconnect).or(stalled))
		})
		return lost(d, causesOf(path{p.client, d.Name, p.deadline}).any().widen(0, reconnect)).or(beyond)
	})
	return noWay.within(caused)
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
