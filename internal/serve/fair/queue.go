package fair

import (
	"math"
	"time"
)

const (
	// tick is how often debts are paid. It is short beside a deadline, and long beside the time between queries.
	tick = time.Millisecond

	// A burst is burstSigmas standard deviations of the work that an account's share brings in burstSpan. Its share counts as
	// at least minShare, and a burst is at least minBurst times the Supply's Variance.
	burstSigmas, burstSpan, minShare, minBurst = 5, 50 * time.Millisecond, 0.125, 14

	// These are the scores of the law in the package's comment.
	cutFrom, cutAllAt, refuseAt = 1.8, 2.5, 4
	// Work that is cut or refused counts as debt up to a lead of lostLead. A flood that the policy turns away would otherwise seem
	// to be within its share.
	lostLead = 2
	// Nothing is charged beyond maxLead, so that no debt outlasts its flood for long.
	maxLead = 2 * refuseAt
	// From a lead of cutFrom on, admitted work counts load times, up to maxSurcharge. That shortens a real queue which the
	// machines can't keep up with although they score less than their capacity, and costs no other account anything.
	maxSurcharge = 2
	// After a refusal, an account that was over its share stays so for overFor, which bridges the gaps in a flood of huge queries.
	// Its lists are cut to their least for cutAllFor, so that no query is refused while others are answered in full.
	overFor, cutAllFor = 100 * time.Millisecond, 250 * time.Millisecond
)

// Supply is what the cell has measured of the machines whose time a Queue divides. Work is in any one unit.
type Supply struct {
	// Capacity is the work a second that the Queue can count on. Most is the rate at which its debts may be paid while
	// the real queue is short.
	Capacity, Most float64
	// Scarce says that most of the versions on shared machines are offered more than their Capacity, so that none has time to lend.
	// A small version would take many seconds to run up a burst of debt, so less evidence then does.
	Scarce bool
	// Load is the work that waits for the machines, over the amount that an overload should leave waiting.
	Load float64
	// Variance is that of the work which arrives in some time, over its mean. If all queries are alike, it is the work of one.
	Variance float64
}

// Queue is the ideal server of one model version, or of a cell that has only one. Its zero value is ready for Serve.
type Queue struct {
	// Senders says that no tenants are declared. The Queue then has one Tenant, whose members are promised nothing. See senders.go.
	Senders bool

	supply   Supply
	root     Account
	servedAt time.Duration
	leader   *Tenant // is offered the most for its share
	harm     float64 // see tolerableLoss
	surplus  float64 // see floodMemory
}

// Due reports whether Serve must be called before the next Judge.
func (q *Queue) Due(now time.Duration) bool { return now-q.servedAt >= tick || q.supply.Capacity == 0 }

// Idle reports whether the Queue has no machine time to divide.
func (q *Queue) Idle() bool { return q.supply.Capacity == 0 }

// Load is that of the latest Supply.
func (q *Queue) Load() float64 { return q.supply.Load }

// Serve pays debts for the time since the last call:
//
//	rate = max(Capacity, min(Capacity ÷ Load, Most)), or just Capacity if that is Scarce
func (q *Queue) Serve(now time.Duration, s Supply) {
	const leastLoad = 0.001
	passed := (now - q.servedAt).Seconds()
	rate := s.Capacity
	if !s.Scarce {
		rate = max(rate, min(rate/max(s.Load, leastLoad), s.Most))
	}
	q.root.Serve(passed * rate)
	q.surplus = max(0, q.surplus-s.Capacity*passed) / (1 + passed/floodMemory.Seconds())
	q.supply, q.servedAt = s, now
}

func (q *Queue) burst(t *Tenant) float64 {
	s := &q.supply
	least := minBurst * s.Variance
	if s.Scarce {
		least /= 2
	}
	return max(1, least, burstSigmas*math.Sqrt(s.Variance*s.Capacity*max(t.Share, minShare)*burstSpan.Seconds()))
}

// Query is what Judge needs to know of one.
type Query struct {
	Work float64
	// Proportional says that what it costs the cell is in proportion to its Work. That isn't so if it goes to the model whole,
	// since a small one then pays a batch's fixed cost by itself.
	Proportional bool
	// Urgent says that it has less time than any in the workload. It can't wait, so it finds no room long before the real queue shows that.
	Urgent bool
	// MayBeCut says that its caller takes a short answer.
	MayBeCut bool
}

// Verdict is what a query may have. The policy must still find room for one that isn't Refused.
type Verdict struct {
	// Over says that its tenant is over its share, and Favored that another account should lose before its own does.
	Over, Favored bool
	// Shortens says that its tenant is Over, and has lists that can be cut. Those must give way before any query is refused.
	Shortens bool
	// Portion is how much of its list may be scored, from 0 to 1.
	Portion float64
	Refused bool
}

// Judge applies the law to a query of one of a tenant's members. Settle must follow.
func (q *Queue) Judge(now time.Duration, t *Tenant, member *Account, query Query) Verdict {
	q.noteArrival(now, t, query)
	burst, load := q.burst(t), q.supply.Load
	lead, gain, evidence := (t.debt-t.lull)/burst, (1+load)/2, 1.0
	if q.supply.Scarce {
		gain, evidence = max(gain, load*load/2), max(1, load*load/2)
	}
	bridged := now < t.refusedAt+overFor && t.lull < lostLead*burst
	if lead*evidence <= 1 && !bridged && !q.harmsOthers(now, t, query) {
		return Verdict{Favored: t != q.leader && t.Share > 0, Portion: 1}
	}

	v := Verdict{Over: true, Shortens: now < t.shortensUntil}
	if now >= t.refusedAt+cutAllFor {
		v.Portion = max(0, min(1, (cutAllAt-lead*gain)/(cutAllAt-cutFrom)))
	}
	if v.Shortens { // a chance peak of the load must not refuse what the cuts will make room for
		gain = min(gain, 1)
	}
	v.Refused = lead*gain >= refuseAt
	if q.Senders {
		q.judgeSender(&v, t, member, query, gain)
	}
	return v
}

// Settle charges a member for a query that offered some work, of which the cell has admitted a part. Refused says that the query
// got no answer here or in another cell.
func (q *Queue) Settle(now time.Duration, t *Tenant, member *Account, offered, admitted float64, refused bool) {
	burst, lost := q.burst(t), max(0, offered-admitted)
	q.noteOffered(now, t, offered, lost)
	if refused && t.debt-t.lull > burst {
		t.refusedAt = now
	}
	scaled := member.debt * t.parts(member)
	if min(t.debt, scaled) > maxLead*burst {
		return
	}
	if t.debt > cutFrom*burst && scaled >= t.debt*(1-1e-9) {
		admitted *= max(1, min(maxSurcharge, q.supply.Load))
	}
	member.Charge(admitted + max(0, min(lost, lostLead*burst-t.debt-admitted)))
}
