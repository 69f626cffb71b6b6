package gateway

import (
	"time"

	"larkspur/internal/base/node"
)

const causeNoConfiguration = "this server has no configuration yet"

// takeOnceInformed is take for a proxy whose own token is refused. No query can be read until a caller's token has brought a configuration.
func (f *front) takeOnceInformed(j *Job, encoding string, arrived time.Time) {
	const askEvery = 2 * time.Millisecond
	g, token := f.g, j.Token
	take := func() {
		if g.state.Load().Deadline == 0 {
			j.peekID(startOf(j.request.meter.first, encoding))
			j.request.failure = unavailable.because(causeNoConfiguration)
		}
		f.take(j, encoding, g.since(arrived))
	}
	g.env.Post(func() {
		var ask node.Timer
		ask = g.env.NewTimer(func() {
			if l, learns := g.forwarder.backend.(learner); learns && l.Learn(token) {
				ask.Set(g.env.Now() + askEvery)
				return
			}
			g.forwarder.look()
			f.loop.Post(take)
		})
		ask.Set(g.env.Now())
	})
}
