package registrar

import (
	"slices"
	"time"
)

// report is how a dispatcher fares, so that each can compare itself with the others without the controllers.
// A survey is a report that sums up all of them: the highest count of clients, and the lower median of the stalls.
type report struct {
	clients   uint32
	stalls    uint32 // a share, in millionths; 0 if there is none to report
	inService uint32 // in a survey, how many dispatchers reported stalls
}

const million = 1e6

func (r report) put(b []byte) {
	le.PutUint32(b, r.clients)
	le.PutUint32(b[4:], r.stalls)
	le.PutUint32(b[8:], r.inService)
}

func readReport(b []byte) report { return report{le.Uint32(b), le.Uint32(b[4:]), le.Uint32(b[8:])} }

// survey sums up the reports, and drops reservers that are long gone.
func (s *Server) survey(now time.Duration) {
	s.surveyed, s.overall, s.stalls = now, report{}, s.stalls[:0]
	s.reservers = slices.DeleteFunc(s.reservers, func(n *session) bool {
		if now-n.heard < reportFor {
			s.overall.clients = max(s.overall.clients, n.report.clients)
			if n.report.stalls > 0 {
				s.stalls = append(s.stalls, n.report.stalls)
			}
		}
		gone := (now-n.heard > forgetAfter && (n.guard == nil || n.guard.endsWith != n || !n.guard.mayBeSending(now))) || n.conn.Pending() > maxUnread
		if gone {
			n.conn.Close()
		}
		return gone
	})
	slices.Sort(s.stalls)
	if len(s.stalls) > 0 {
		s.overall.stalls, s.overall.inService = s.stalls[(len(s.stalls)-1)/2], uint32(len(s.stalls))
	}
}

// SetClients sets the count of clients that this reserver reports. A change goes out at once: while the count of a
// client that has left stands, every other dispatcher seems to be cut off from it.
func (c *Reserver) SetClients(n int) {
	if c.report.clients != uint32(n) {
		c.report.clients = uint32(n)
		c.sendBy(c.env.Now())
	}
}

// MaxClients is the most clients that any dispatcher has reported in about the last second.
func (c *Reserver) MaxClients() int { return int(c.survey().clients) }

// SetStalls sets the share of recent moments in which this dispatcher stalled, and whether to report it. It goes out
// with the next frame.
func (c *Reserver) SetStalls(share float64, report bool) {
	c.report.stalls = 0
	if report {
		c.report.stalls = max(uint32(share*million), 1)
	}
}

// UsualStalls is the lower median of the shares that dispatchers report, and how many do.
func (c *Reserver) UsualStalls() (share float64, reporting int) {
	s := c.survey()
	return float64(s.stalls) / million, int(s.inService)
}

func (c *Reserver) survey() (most report) {
	for _, l := range c.links {
		if s := l.survey; c.live&l.bit != 0 {
			most = report{max(most.clients, s.clients), max(most.stalls, s.stalls), max(most.inService, s.inService)}
		}
	}
	return most
}
