package gateway

import (
	"slices"
	"sort"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/prefetch"
)

// maxTurnWork is about the most that one turn of the loop sends on, by workOf. A burst of thousands of queries would
// otherwise hold the loop, and the dispatcher that shares it, for longer than other clients' deadlines. And a refusal waits
// for three turns, which must fit in a quarter of its deadline.
const maxTurnWork = time.Millisecond

var causeNoCPU = []byte("this server is short of CPU")

// pacing bounds the work that the pool sends on in one turn of its loop.
type pacing struct {
	unsent   []*pooled     // by deadline
	turnWork time.Duration // that this turn has sent on
	nextTurn node.Timer
}

func (p *pool) startPacing() {
	p.nextTurn = p.env.NewTimer(func() {})
	p.env.EachTurn(p.sendSome)
}

// send gives the query to the router. If this turn has sent enough, it waits behind those with earlier deadlines.
func (p *pool) send(j *pooled) {
	if len(p.unsent) == 0 && p.turnWork < maxTurnWork && !j.forwarder.isOverdue(j.Job, j.started) {
		p.turnWork += workOf(&j.Query.Rows)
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
	for now := p.env.Now(); len(p.unsent) > 0; p.unsent = p.unsent[1:] {
		if len(p.unsent) > 1 && p.unsent[1].Job != nil {
			prefetch.Value(p.unsent[1].Job)
		}
		if j := p.unsent[0]; j.Job != nil { // or else its reservation has failed
			overdue := j.forwarder.isOverdue(j.Job, now)
			if !overdue && p.turnWork >= maxTurnWork {
				break
			}
			j.waiting = false
			if overdue {
				j.tenant.refused.Add(1)
				p.shed(j, causeNoCPU)
			} else {
				p.turnWork += workOf(&j.Query.Rows)
				p.sendNow(j)
			}
		}
		p.unsent[0] = nil
	}
	p.turnWork = 0
	if len(p.unsent) > 0 {
		p.nextTurn.Set(p.env.Now())
		hurry(p.env)
	}
}
