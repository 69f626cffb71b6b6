package registrar

import (
	"time"

	"larkspur/internal/base/config"
)

// answers is what operators are told of one registrar.
type answers struct {
	name    string
	slowest time.Duration // since the last report
}

// Reports says how each registrar has answered since the last call.
func (c *Reserver) Reports() []config.RegistrarReport {
	var reports []config.RegistrarReport
	for _, l := range c.links {
		if len(l.owed) > 0 {
			l.answers.slowest = max(l.answers.slowest, c.env.Now()-l.owed[0].sent)
		}
		reports = append(reports, config.RegistrarReport{
			Addr: l.addr, Name: l.answers.name, Answering: c.live&l.bit != 0, Slowest: l.answers.slowest,
			Voting: l.standing.ready && c.briefed&l.bit != 0 && !c.cards.isTwin(l.index),
		})
		l.answers.slowest = 0
	}
	return reports
}
