package gateway

import (
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/serve/ingress"
)

// A gateway wins a query's ID while a cell scores its rows. If the ID is lost, the caller gets a failure, but the cell's trace still says
// "predicted", and that cell may be in another process. So the gateway remembers those queries itself, for `larkspur explain`.

// overruledKept is how many it remembers.
const overruledKept = 4096

// overruled is a ring of the latest queries whose IDs were lost. Only the backend's loop uses it.
type overruled struct {
	ring  []overruledQuery
	count int
}

type overruledQuery struct {
	key            uint64
	sender         uint32
	model          string
	why            ingress.Failure
	deadline, took time.Duration
}

func (o *overruled) add(j *Job, why ingress.Failure, now time.Duration) {
	if len(o.ring) < overruledKept {
		o.ring = append(o.ring, overruledQuery{})
	}
	q := &j.Query
	o.ring[o.count%overruledKept] = overruledQuery{q.Key, q.Sender, j.modelKey, why, q.Deadline, now - q.Due}
	o.count++
}

// explain adds the pool's overruled attempts with a key to what the dispatcher's cell knows of it.
func (p *pool) explain(key uint64) []config.Explanation {
	found, o := p.dispatcher.Explain(key), &p.overruled
	for i := o.count - len(o.ring); i < o.count; i++ {
		q := &o.ring[i%overruledKept]
		if q.key != key {
			continue
		}
		e := config.Explanation{
			Key: config.FormatKey(key), Sender: q.sender, Dispatcher: p.env.Self().Name, Model: q.model, AtGateway: true,
			Deadline: q.deadline, Answered: q.took, Outcome: q.why.Outcome().String(), Cause: string(q.why.Text()), Miss: q.why.Miss().String(),
			Hops: map[string]time.Duration{},
		}
		if s := p.dispatcher.ConfigSnapshot(); e.Model == "" && len(s.Models) > 0 {
			e.Model = s.Models[0].Name
		}
		found = append(found, e)
	}
	return found
}
