package route

import "larkspur/internal/base/wire"

// Heard is what a dispatcher that is answering last said of itself.
type Heard struct {
	Weight  float64 // as in wire.Status
	Gateway wire.GatewayState
}

// Heard returns what each dispatcher that is answering has said, by its name.
func (r *Router) Heard() map[string]Heard {
	heard := make(map[string]Heard, len(r.links))
	for _, l := range r.links {
		if l.live {
			heard[l.name] = Heard{Weight: l.weight, Gateway: l.gateway}
		}
	}
	return heard
}

// WatchClosely says whether the router must notice a silent dispatcher as quickly as if it sent queries there. A gateway
// needs that while it steers stock clients, who call dispatchers that it has no queries for.
func (r *Router) WatchClosely(on bool) { r.watchesClosely = on }
