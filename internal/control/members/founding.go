package members

import (
	"fmt"
	"time"
)

// ledForGood outlasts the time for which a registrar can take a lost leader for a live one.
const ledForGood = 8 * time.Second

// span is when something was first and last seen.
type span struct{ first, last time.Duration }

// FoundingObstacle says why no cluster may be founded with those registrars, or returns "". One that has a leader shows that the
// cluster runs already, though the founder may reach none of its controllers. Silent ones are not waited for, as they may start later.
//
// A founder that has run beside that cluster founds nothing until it is restarted, or it would at the cluster's next election.
func (r *Restart) FoundingObstacle(registrars []string) string {
	r.registrars.ask(registrars)
	for _, addr := range registrars {
		if reply := r.registrars.replies[addr]; reply.Led {
			r.led = span{min(r.led.first, reply.at), max(r.led.last, reply.at)}
			return fmt.Sprintf("registrar %s has a leader, so its cluster still runs. Let that cluster's controllers reach this one, or give a new cluster registrars of its own", addr)
		}
	}
	if r.led.last-ledForGood >= r.led.first {
		return "the registrars have had a leader since this controller started. If that cluster is gone for good, restart this controller to found another"
	}
	return ""
}
