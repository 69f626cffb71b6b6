// Package hostgate decides whether an event loop has the CPU for one more query. It is the first of the three gates that can refuse
// a query: the host, the cell and the ID.
//
// # The control law
//
// A loop reads whatever has arrived in each turn, so a frame waits for about one turn. The gate admits work as fast as the loop is
// measured to do it, and corrects that rate so that turns stay near a target length. With D for the cluster's usual deadline:
//
//	cost   = time at work / work done × busy             over the last 100 ms
//	rate   = (D/25 / the last turn's length)^0.2 / cost
//	debt  += work                                        for each query that is admitted, on its party's account
//	debt  -= rate × elapsed time                         after each turn, divided among the accounts by weight
//	limit  = D/3 / cost, or D/8 / cost once the party has had refusals for D, or while the loop is falling behind
//
// A query is refused if the debts together are at the limit, and its own party owes its share of that.
//
// For example, with D = 60 ms and queries that take 50 µs, 20,000 a second are written off. A loop that is offered fewer builds no debt,
// and a flooded one admits that many in turns of 2.4 ms. If its host turns twice as slow, the turns lengthen, the measured cost doubles,
// and it admits 10,000. When the flood ends, the debt is gone within D/8.
//
// The two limits are those of CoDel as servers use it: a burst, such as the one after a stall, is served whole, while a standing queue
// is kept short. The factor busy, which is the share of the last 20 ms that the loop was at work, allows for batching: a loop that is
// half idle pays for many small turns, and its queries would cost about half as much if it were full.
//
// A loop is falling behind once its turns have grown twice in a row to over D/8, and until one is short again. Those after a stall shrink.
// With Gate.KeepHeadroom, a tenant that has had refusals for D gets a rate of at most 0.85 × work done / time at work, beside other parties.
//
// Refusals take CPU too. They go on the same account, and may take up to three quarters of what is written off it. Past that,
// Gate.MayRefuse says that a party's flood is not even worth reading.
//
// journal/the-hosts-gate.md and journal/floods.md have the measurements, and the designs that lost.
package hostgate

import (
	"math"
	"sync"
	"time"

	"larkspur/internal/base/node"
)

// These divide the usual deadline.
const (
	// A refusal waits for about four turns, and must reach its caller within a quarter of the deadline.
	turnDivisor                   = 25
	burstDivisor, standingDivisor = 3, 8
	overdueDivisor                = 6
)

const (
	// MinDeadline is the least that counts as the usual deadline, since the limits must cover the turns that any query waits for.
	MinDeadline = 45 * time.Millisecond
	// A query is patient if its deadline is over patientFactor times the usual one.
	patientFactor = 2
	// gain is how strongly a turn's length corrects the rate. Much of a query's CPU is spent over ten turns after it is admitted,
	// so a stronger correction makes the loop swing.
	gain = 0.2
	// A queue stands until its party has had no refusal for calmDeadlines. With less, a mild flood would pass for a series of bursts.
	calmDeadlines = 2
	// leastTurn is written off in every turn. If so little work fills a loop then something else is at fault, and refusing won't help.
	leastTurn Work = 16
	// But a tenant whose queue stands can't count on that. On a slow or starved host, it would make the others' turns far too long.
	leastFloodersTurn Work = 1
	// With headroom, it may not take the loop past floodedBusy, for sharedFor after a query of a party that isn't being refused. A real loop that is
	// full swings, and each swing makes every party's open queries late.
	floodedBusy, sharedFor = 0.85, time.Second
)

// Cause is the text of a refusal. It must not be changed.
var Cause = []byte("this server is short of CPU")

// Overdue is the one rule that says a query has waited too long: waited > deadline/6.
//
// Apply it only while a queue stands. Such a query would need a short batch of its own, which makes the next ones late too, and a
// refusal still reaches its caller within a quarter of the deadline. After a mere burst or stall, it is better to try.
func Overdue(waited, deadline time.Duration) bool { return waited > deadline/overdueDivisor }

// Spare returns a time that falls from the whole deadline to 0, as a query's wait grows from 0 until it is Overdue.
func Spare(waited, deadline time.Duration) time.Duration {
	return max(deadline-overdueDivisor*waited, 0)
}

// Gate admits queries to one event loop. It is safe on any goroutine.
type Gate struct {
	mu    sync.Mutex
	usual time.Duration // deadline
	now   time.Duration // at the last review
	meter meter
	trend trend
	// turn is the work that fits in a turn of the target length.
	turn     Work
	book     book
	totals   Totals
	headroom bool // see KeepHeadroom
	// calm is the latest party that had work and no refusals. It counts as using the loop until calmTill.
	calm     Party
	calmTill time.Duration
}

// New returns a gate that has measured nothing yet. Attach must follow.
func New() *Gate { return &Gate{usual: MinDeadline, turn: leastTurn} }

// Attach has the gate measure a loop, and write debts off after each of its turns. Call it on that loop, or before it runs.
func (g *Gate) Attach(env node.Env) {
	worked := func() time.Duration { return 0 }
	if m, ok := env.(node.BusyMeter); ok {
		worked = m.Worked
	}
	next := env.NewTimer(func() {})
	g.Review(env.Now()-time.Hour, worked())
	g.Review(env.Now(), worked())
	env.EachTurn(func() {
		if now := env.Now(); g.Review(now, worked()) {
			next.Set(now + g.TurnLength())
		}
	})
}

// KeepHeadroom has a tenant's flood leave the loop idle time, while others use it. It is for a loop that runs a cell: there a long turn
// makes batches shorter, and so the next turns longer.
func (g *Gate) KeepHeadroom() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.headroom = true
}

// SetDeadline sets the usual deadline, which the law's spans are measured in.
func (g *Gate) SetDeadline(usual time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.usual = max(usual, MinDeadline)
}

// TurnLength returns the length that the gate holds a flooded loop's turns to.
func (g *Gate) TurnLength() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.usual / turnDivisor
}

// Busy returns the share of the last 20 ms that the loop was at work.
func (g *Gate) Busy() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.meter.busy
}

// Review follows a turn. It takes the loop's clock and its total time at work, and reports whether anything is still owed.
func (g *Gate) Review(now, worked time.Duration) (owed bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	span, target := now-g.now, g.usual/turnDivisor
	took := g.meter.review(span, worked)
	g.now, g.turn = now, g.meter.fitsIn(target)
	g.trend.follow(took, 2*target, g.usual/standingDivisor)
	if len(g.book.accounts) == 0 {
		return false
	}
	gradient := math.Pow(float64(target)/float64(max(took, target/100)), gain)
	amount := func(factor float64, least Work) Work {
		return max(max(g.turn, least)*Work(factor*float64(span)/float64(target)), least)
	}
	g.book.writeOff(now, amount(gradient, leastTurn), amount(g.floodersFactor(gradient), leastFloodersTurn), g.floods)
	return len(g.book.accounts) > 0
}

// floodersFactor takes the gradient's place for a tenant that floods. While other parties use the loop, it leaves that some idle time.
func (g *Gate) floodersFactor(gradient float64) float64 {
	for i := range g.book.accounts {
		if a := &g.book.accounts[i]; g.now >= a.refusedTill {
			g.calm, g.calmTill = a.Party, g.now+sharedFor
		}
	}
	if a := g.book.find(g.calm); !g.headroom || g.now >= g.calmTill || (a != nil && g.now < a.refusedTill) {
		return gradient
	}
	return min(gradient, 1) * g.meter.busy * floodedBusy
}

// HasRoom reports whether the loop has CPU for a party's query, which has that deadline and has waited so long already.
func (g *Gate) HasRoom(p Party, waited, deadline time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	a := g.book.find(p)
	if a == nil {
		return true
	}
	hasRoom := g.book.fits(a, urgent, g.limit(a))
	if hasRoom && g.kindOf(deadline) == patient { // a burst of those may be as much larger as their deadline is longer
		limit := g.limit(a)
		if !g.stands(a) {
			limit *= Work(deadline) / Work(patientFactor*g.usual)
		}
		hasRoom = g.book.fits(a, patient, limit)
	}
	if !hasRoom {
		g.noteRefused(a)
		return false
	}
	return !g.stands(a) || !Overdue(waited, deadline)
}

func (g *Gate) noteRefused(a *account) {
	if g.now >= a.refusedTill {
		a.refusedSince = g.now
	}
	a.refusedTill = g.now + calmDeadlines*g.usual
}

// IsOverdue reports whether a query that has been admitted should be refused after all, now that it has waited so long.
func (g *Gate) IsOverdue(p Party, waited, deadline time.Duration) bool {
	if !Overdue(waited, deadline) {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	a := g.book.find(p)
	return a != nil && g.stands(a)
}

// Charge counts a query that has been admitted.
func (g *Gate) Charge(p Party, work Work, deadline time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.meter.inTurn += work
	g.totals.Queries, g.totals.Admitted = g.totals.Queries+1, g.totals.Admitted+work
	g.book.charge(p, g.kindOf(deadline), work)
}

// ChargeRefusal counts a query that has been refused.
func (g *Gate) ChargeRefusal(p Party, work Work) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.totals.Refused += work
	// A flood that can't be left unread would owe without end. Its further refusals count as no work, so they raise the measured cost.
	if a := g.book.find(p); a == nil || a.owed[refusals] < 2*g.limit(a) {
		g.meter.inTurn += work
		g.book.charge(p, refusals, work)
	}
	// A flood that is left unread, or is refused by another gate, has not ended.
	if a := g.book.find(p); g.floods(a) {
		g.noteRefused(a)
	}
}

// ChargeKeptBack counts the refusal of a query whose sender has kept its rows back. A tenant pays for it. A mere sender doesn't, since
// it has no share to keep, and refusing its other queries would lower the ration that all senders have.
func (g *Gate) ChargeKeptBack(p Party) {
	if p.ID < FirstSender {
		g.ChargeRefusal(p, keptBack)
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.totals.Refused += keptBack
}

// MayRefuse reports whether the loop has CPU even to refuse a party's queries. If not, the party's connections are best left unread.
func (g *Gate) MayRefuse(p Party) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	a := g.book.find(p)
	return a == nil || g.book.fits(a, refusals, g.limit(a))
}

// Totals count what a gate has let in and refused since it was made.
type Totals struct {
	Queries           int // admitted
	Admitted, Refused Work
}

// Totals returns the counts so far.
func (g *Gate) Totals() Totals {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.totals
}

func (g *Gate) kindOf(deadline time.Duration) kind {
	if deadline > patientFactor*g.usual {
		return patient
	}
	return urgent
}

// stands reports whether the account's queue is a standing one, and no burst: it has had refusals for a usual deadline.
func (g *Gate) stands(a *account) bool {
	return g.now < a.refusedTill && a.refusedTill-a.refusedSince > (calmDeadlines+1)*g.usual
}

// floods reports whether the account is a tenant's, and its queue stands.
func (g *Gate) floods(a *account) bool { return a.ID < FirstSender && g.stands(a) }

func (g *Gate) limit(a *account) Work {
	switch {
	case g.floods(a):
		return max(g.turn, leastFloodersTurn) * turnDivisor / standingDivisor
	case g.stands(a), g.trend.behind:
		return max(g.turn, leastTurn) * turnDivisor / standingDivisor
	}
	return max(g.turn, leastTurn) * turnDivisor / burstDivisor
}
