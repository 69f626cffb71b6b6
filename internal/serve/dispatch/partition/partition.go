// Package partition decides when a dispatcher should give its machines up, because a network partition has cut it off.
//
// Machines that stayed with a dispatcher which callers or registrars can't reach would be paid for and idle, while the
// other cells took its load or refused it. A dispatcher learns that it is such a one from its clients, from the other
// dispatchers, and from the bids that all dispatchers report to the registrars, which answer with the highest.
//
// The package has no clock and does no I/O. At each review the dispatcher gathers its Facts, reports Watch.Bid, and does what
// Watch.Review advises.
package partition

import "time"

// A bid is usually the dispatcher's count of Go clients. One that is short of machines, and misses another dispatcher which may have
// them, bids more than any count:
//
//	wantsMachines + wantsModel (if it lacks a whole model) + refusals a second << followerBits + Go clients that would follow machines to it
const (
	wantsMachines = 1 << 30
	// wantsModel is in the bid of a dispatcher that most others reach, and that has no way to some model's machines.
	wantsModel   = 1 << 29
	followerBits = 10
	maxFollowers = 1<<followerBits - 1
)

const (
	// CutOffAfter is three of a client's slowest ping intervals. A client that hasn't been heard for that long counts as
	// gone. A dispatcher that can't use its machines for that long hands them to the others.
	CutOffAfter = 300 * time.Millisecond
	// bidAfter is how long a shortage must last, which is longer than a restart or a handover takes.
	bidAfter = time.Second
	// An idle dispatcher that is cut off from most others gives its machines up to a bid after yieldAfter, or after
	// yieldUnaskedAfter if nothing is being refused: a balancer sends no queries to a gateway that isn't ready.
	yieldAfter, yieldUnaskedAfter = time.Second, 4 * time.Second
	// A leader takes a dispatcher that it doesn't hear for lost, and replaces its machines. One that has had no leader for
	// LeaderlessAfter, and misses a peer, may be on the wrong side of a partition, or there may be no leader at all. It
	// then takes no machine that has a dispatcher, and after scoutAfter, sends one of its own to look for another.
	LeaderlessAfter, scoutAfter = 2 * time.Second, 3 * time.Second
	// AskFor is how long a request to move stands after its cause has gone.
	AskFor = time.Second
	// idleCell is the share of its capacity under which a cell counts as idle.
	idleCell = 0.25
	// unnoticedQPS is what a running average of queries falls to within seconds of the last.
	unnoticedQPS = 0.5
	// gain is one review's weight in those averages.
	gain = 0.2
)

const noClients = "clients reach other dispatchers, and not this one"

// Facts are what a dispatcher sees at one review.
type Facts struct {
	Now time.Duration
	// Every is the usual time between reviews, and Span the time since the last, which is no shorter.
	Every, Span time.Duration

	// Queries have come since then. Stock counts those from gateways and relays, and Refused those that there was no machine for.
	Queries, Stock, Refused int
	Machines                int     // that serve
	Load, Capacity          float64 // products a second
	// Short says that the cell needs more machines, and LacksModel that some version has none in its reach.
	Short, LacksModel bool
	Leaving           bool

	Clients           int // Go clients that it hears
	Peers, PeersHeard int // other dispatchers in the membership, and those of them that reach this one
	// OthersReachRegistrars says that this dispatcher doesn't, and that a client knows of one that does.
	OthersReachRegistrars bool
	Alone                 bool          // it reaches neither the registrars nor another dispatcher
	Isolated              bool          // it reaches neither a leader nor another dispatcher
	Leaderless            time.Duration // for how long it has had no leader
}

// cutOff reports whether most of the other dispatchers don't reach this one.
func (f *Facts) cutOff() bool { return 2*f.PeersHeard < f.Peers }

// Advice is what to tell the cell's machines.
type Advice uint8

// The advice.
const (
	Wait  Advice = iota // nothing new
	Stay                // earlier requests to move have no cause any more
	Scout               // one should look for a dispatcher that has a leader
	Evict               // all should go, since this dispatcher can't use them
	Yield               // all should go, since another dispatcher needs them more
)

// Watch is what a dispatcher has seen of a partition.
type Watch struct {
	useless      string // why it can't use machines, if it can't
	uselessSince time.Duration

	queries, stock, refused float64       // running averages, for each second
	wanting, idle           time.Duration // for how long it has had a bid, and has been idle in the face of one
	leaderless              bool
	waryUntil               time.Duration
	shunned, yielded        bool
}

// Useless says why the dispatcher can't use machines, or is empty. lasting says that this has been so for CutOffAfter.
func (w *Watch) Useless(now time.Duration) (why string, lasting bool) {
	return w.useless, now-w.uselessSince >= CutOffAfter
}

// Leaderless reports whether the dispatcher has long had no leader, and misses a peer that may have one.
func (w *Watch) Leaderless() bool { return w.leaderless }

// Wary reports whether it should take no machine that has a dispatcher, because it is or has just been Leaderless.
func (w *Watch) Wary(now time.Duration) bool { return now < w.waryUntil }

// Shunned reports whether it is cut off while the others lack a model that it may have. Its gateway should then turn not ready.
// Once balancers have left it, it yields.
func (w *Watch) Shunned() bool { return w.shunned }

// Yielded reports whether it has given its machines up to a bid, and is still cut off.
func (w *Watch) Yielded() bool { return w.yielded }

// Woke says that the process has been paused, so what has lasted until now shows nothing.
func (w *Watch) Woke() { w.wanting, w.idle = 0, 0 }

// Bid returns the dispatcher's bid for machines that it can't reach, or 0. Call it once before each Review.
func (w *Watch) Bid(f *Facts) int {
	w.queries += gain * (float64(f.Queries)/f.Span.Seconds() - w.queries)
	w.stock += gain * (float64(f.Stock)/f.Span.Seconds() - w.stock)
	w.refused += gain * (float64(f.Refused)/f.Span.Seconds() - w.refused)
	w.wanting += f.Every
	if (!f.Short && !f.LacksModel) || f.Leaving || f.PeersHeard >= f.Peers {
		w.wanting = 0
	}
	if w.wanting < bidAfter {
		return 0
	}
	// Machines that serve Go clients are worth moving only to where there are none, and from where they won't be bid for again.
	bid, followers := wantsMachines+min(int(w.refused)<<followerBits, wantsModel/2), f.Clients
	if f.LacksModel && !f.cutOff() {
		bid += wantsModel
	} else if f.Machines > 0 || (w.refused < 1 && f.cutOff()) {
		followers = 0
	}
	return bid + min(followers, maxFollowers)
}

// Review takes the highest bid of any dispatcher, which may be this one's own.
func (w *Watch) Review(f *Facts, bid int) Advice {
	if w.useless == "" {
		w.uselessSince = f.Now
	}
	w.useless = w.whyUseless(f, bid)
	w.shunned = bid >= wantsMachines+wantsModel && f.cutOff()
	w.leaderless = f.Leaderless >= LeaderlessAfter && f.PeersHeard < f.Peers
	if w.leaderless {
		w.waryUntil = f.Now + AskFor // when an outage ends, the others may be a little later, and still have scouts out
	}
	switch why, lasting := w.Useless(f.Now); {
	case w.yields(f, bid):
		return Yield
	case why != "" && lasting:
		return Evict
	case w.leaderless && f.Leaderless >= scoutAfter:
		return Scout
	case w.yielded:
		return Wait
	}
	return Stay
}

func (w *Watch) whyUseless(f *Facts, bid int) string {
	switch {
	case f.OthersReachRegistrars:
		return "other dispatchers reach the registrars, and this one doesn't"
	case f.Alone:
		return "this dispatcher reaches neither the registrars nor another dispatcher"
	case f.Clients == 0 && bid > 0 && (bid < wantsMachines || w.useless == noClients): // its own bid may hide their counts
		return noClients
	case f.Isolated:
		return "this dispatcher reaches neither a leader nor another dispatcher"
	}
	return ""
}

// yields reports whether the dispatcher should now give its machines up to the highest bid.
func (w *Watch) yields(f *Facts, bid int) bool {
	if !w.yielded && bid < wantsMachines {
		w.idle = 0
		return false
	}
	refused := float64((bid - wantsMachines) &^ wantsModel >> followerBits) // by the bidder
	w.yielded = w.yielded && f.cutOff()
	queries, load := w.queries, f.Load // that would lose the machines
	if bid&maxFollowers >= min(f.Clients, maxFollowers) && queries > 0 {
		queries, load = w.stock, load*w.stock/queries
	}
	w.idle += f.Every
	inUse := load > idleCell*f.Capacity || 2*queries > refused+unnoticedQPS
	if !f.cutOff() || f.Machines == 0 || inUse {
		w.idle = 0
	}
	if w.idle < yieldAfter || (refused == 0 && w.idle < yieldUnaskedAfter) {
		return false
	}
	w.yielded, w.idle = true, 0
	return true
}
