package gateway

import "time"

const (
	// detourAfter keeps a gateway that is only just connecting to the registrars from opening a detour.
	detourAfter = 100 * time.Millisecond
	// keepDetour outlasts the detour's last query.
	keepDetour = longestAnswer + time.Second
)

// detour serves queries with IDs while other dispatchers reach the registrars and this one doesn't. Its gateway isn't ready
// then, but a caller with a stream, or with no balancer, has no other.
type detour struct {
	Backend                        // nil while it is closed
	unneeded, needed time.Duration // when it last was
}

// reviewDetour runs with each look at the state.
func (p *pool) reviewDetour() {
	d, now := &p.detour, p.env.Now()
	switch {
	case p.dispatcher.Detour == nil:
	case p.ingress.Reached() || !p.router.SeesRegistrars():
		d.unneeded = now
		if now-d.needed > keepDetour && p.ingress.Reached() { // or the registrars couldn't be told that it has ended
			d.close()
		}
	case d.Backend == nil && now-d.unneeded > detourAfter:
		d.Backend = p.dispatcher.Detour()
		fallthrough
	default:
		d.needed = now
	}
}

func (d *detour) close() {
	if d.Backend != nil {
		d.Close()
		d.Backend = nil
	}
}

// divert reports whether the detour has taken the job.
func (p *pool) divert(j *Job) bool {
	if p.detour.Backend == nil || !p.router.SeesRegistrars() {
		return false
	}
	p.detour.needed = p.env.Now()
	p.detour.Start(j)
	return true
}
