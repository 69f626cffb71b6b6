package registrar

import (
	"slices"
	"time"
)

// report is how a dispatcher fares, so that each can compare itself with the others without the controllers.
// A survey is a report that sums up all of them: the highest count of clients, and the lower medians of the shares.
type report struct {
	clients   uint32
	stalls    uint32 // a share, in millionths; 0 if there is none to report
	inService uint32 // how many voters the dispatcher reaches; in a survey, how many dispatchers reported stalls
	busy      uint32 // a share, in millionths. It counts only with the stalls
}

const million = 1e6

// reportFor is how long a reserver's report stands.
const reportFor = time.Second

func (r report) put(b []byte) {
	le.PutUint32(b, r.clients)
	le.PutUint32(b[4:], r.stalls)
	le.PutUint32(b[8:], r.inService)
	le.PutUint32(b[12:], r.busy)
}

func readReport(b []byte) report {
	return report{le.Uint32(b), le.Uint32(b[4:]), le.Uint32(b[8:]), le.Uint32(b[12:])}
}

// takeReport notes a reserver's. A survey reads them all, so a change brings one forward only if the highest count may have fallen.
func (s *Server) takeReport(n *session, r report, now time.Duration) {
	fell := r.clients < n.report.clients && n.report.clients == s.overall.clients
	n.report, s.overall.clients = r, max(s.overall.clients, r.clients)
	if fell || now-s.surveyed >= heartbeatEvery {
		s.survey(now)
	}
}

// survey sums up the reports, and drops the peers that are long gone.
func (s *Server) survey(now time.Duration) {
	s.surveyed, s.overall, s.stalls = now, report{}, s.stalls[:0]
	busy := make([]uint32, 0, 64)
	for _, n := range slices.Backward(s.sessions) {
		if now-n.heard < reportFor {
			s.overall.clients = max(s.overall.clients, n.report.clients)
			if n.report.stalls > 0 {
				s.stalls, busy = append(s.stalls, n.report.stalls), append(busy, n.report.busy)
			}
		}
		if now-n.heard > forgetAfter || n.conn.Pending() > maxUnread {
			n.conn.Close()
			n.Closed(n.conn, nil)
		}
	}
	slices.Sort(s.stalls)
	slices.Sort(busy)
	if len(s.stalls) > 0 {
		s.overall.stalls, s.overall.inService = s.stalls[(len(s.stalls)-1)/2], uint32(len(s.stalls))
		s.overall.busy = busy[(len(busy)-1)/2]
	}
}

func (c *Reserver) ownReport() report {
	return report{c.report.clients, c.report.stalls, uint32((c.voters.members & c.live & c.briefed).count()), c.report.busy}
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

// SetBusy sets the share of its CPU that this dispatcher uses, which goes out with its stalls.
func (c *Reserver) SetBusy(share float64) { c.report.busy = uint32(share * million) }

// UsualBusy is the lower median of those.
func (c *Reserver) UsualBusy() float64 { return float64(c.survey().busy) / million }

func (c *Reserver) survey() (most report) {
	for _, l := range c.links {
		if s := l.standing.survey; c.live&l.bit != 0 {
			most = report{max(most.clients, s.clients), max(most.stalls, s.stalls), max(most.inService, s.inService), max(most.busy, s.busy)}
		}
	}
	return most
}
