package gateway

import (
	"slices"
	"sort"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/serve/hostgate"
)

var causeNoCPU = hostgate.Cause

// pacing bounds the time for which one turn of the loop sends queries on. The gate admits a burst of thousands of patient queries,
// which would otherwise hold the loop, and the dispatcher that shares it, for longer than other clients' deadlines.
type pacing struct {
	unsent    []*pooled     // by deadline
	sendsTill time.Duration // in this turn; 0 until it has sent one
	nextTurn  node.Timer
}

func (p *pool) startPacing() {
	p.nextTurn = p.env.NewTimer(func() {})
	p.env.EachTurn(p.sendSome)
}

// send gives the query to the router. If this turn has sent enough, it waits behind those with earlier deadlines.
func (p *pool) send(j *pooled) {
	if len(p.unsent) == 0 && p.hasTime(j, j.started) && !j.isOverdue(j.started) {
		p.sendNow(j)
		return
	}
	j.waiting = true
	i := len(p.unsent)
	if i > 0 && p.unsent[i-1].due > j.due {
		i = sort.Search(i, func(i int) bool { return p.unsent[i].due > j.due })
	}
	p.unsent = slices.Insert(p.unsent, i, j)
}

// sendSome runs at the end of each turn.
func (p *pool) sendSome() {
	for ; len(p.unsent) > 0; p.unsent = p.unsent[1:] {
		if len(p.unsent) > 1 && p.unsent[1].Job != nil {
			prefetch.Value(p.unsent[1].Job)
		}
		if j := p.unsent[0]; j.Job != nil { // or else its reservation has failed
			now := p.env.Now()
			overdue := j.isOverdue(now)
			if !overdue && !p.hasTime(j, now) {
				break
			}
			j.waiting = false
			if overdue {
				j.tenant.refused.Add(1)
				p.shed(j, causeNoCPU)
			} else {
				p.sendNow(j)
			}
		}
		p.unsent[0] = nil
	}
	p.sendsTill = 0
	if len(p.unsent) > 0 {
		p.nextTurn.Set(p.env.Now())
		hurry(p.env)
	}
}

// hasTime reports whether this turn may send another query.
func (p *pacing) hasTime(j *pooled, now time.Duration) bool {
	if p.sendsTill == 0 {
		p.sendsTill = now + j.forwarder.gate.TurnLength()
	}
	return now < p.sendsTill
}

// isOverdue reports whether a job that has been admitted should be shed after all.
func (j *Job) isOverdue(now time.Duration) bool {
	return j.tenant != nil && j.forwarder.gate.IsOverdue(j.tenant.party(), now-j.Query.Due, j.Query.Deadline)
}
