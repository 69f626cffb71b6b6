package fair

import "time"

// Where no tenants are declared, all senders are the members of one tenant, so their lists are cut alike. None of them has a share
// to keep, and the policy ends an overload by itself. So the Queue only moves the refusals of a flood onto the heaviest senders.
const (
	// The cell is flooded while the work that it was offered beyond its capacity, over about the last floodMemory, is more than
	// floodBursts. That surplus is kept to floodQueries and floodGap of the capacity more, so a flood is soon seen to end.
	floodMemory, floodBursts, floodQueries, floodGap = 100 * time.Millisecond, 1, 1, 5 * tick
	// A sender may then be refused once the score of all together is sendersFrom, and its own debt is an equal part of refuseAt.
	sendersFrom = 1.5
	// The other senders are favored while one has over dominantPart of the debt.
	dominantPart = 0.6
	// A sender's query is judged as if its work were owed already. What it has beyond hugeFrom times the Variance counts hugeGain
	// times more, since refusing one rare, huge query frees the time of many answers. Queries of usual sizes are refused nearly alike.
	hugeFrom, hugeGain = 1.5, 30
)

// judgeSender amends the Verdict on a tenant that is over its share, for one of its senders.
func (q *Queue) judgeSender(v *Verdict, t *Tenant, sender *Account, query Query, gain float64) {
	if t.heaviest == nil || sender.debt >= t.heaviest.debt {
		t.heaviest = sender
	}
	v.Favored = query.Proportional && sender != t.heaviest && t.heaviest.debt > dominantPart*t.debt

	burst, debt := q.burst(t), sender.debt
	if query.Proportional {
		debt += query.Work + hugeGain*max(0, query.Work-hugeFrom*q.supply.Variance)
	}
	// No sender has a share to keep, so none is refused before a real queue has formed, whatever the debts say.
	someoneLoses := q.supply.Load > 1 && (v.Refused || !v.Shortens && t.debt*gain >= sendersFrom*burst)
	v.Refused = someoneLoses && q.surplus > floodBursts*burst && debt*t.parts(sender)*gain >= refuseAt*burst
}
