package members

import "fmt"

// FoundingObstacle says why no cluster may be founded with those registrars, or returns "". One that has a leader shows that the
// cluster runs already, though the founder may reach none of its controllers. Silent ones are not waited for, as they may start later.
func (r *Restart) FoundingObstacle(registrars []string) string {
	r.registrars.ask(registrars)
	for _, addr := range registrars {
		if reply := r.registrars.replies[addr]; reply.Led {
			return fmt.Sprintf("registrar %s has a leader, so its cluster still runs. Let that cluster's controllers reach this one, or give a new cluster registrars of its own", addr)
		}
	}
	return ""
}
