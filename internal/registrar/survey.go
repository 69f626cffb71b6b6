package registrar

import (
	"slices"
	"time"
)

// report is how a dispatcher fares, so that each can compare itself with the others without the controllers.
// A survey has the most clients of any, and the lower median of each other field.
type report struct {
	clients uint32
	// These are 0 if there is none to report.
	lag    uint32 // in microseconds
	stalls uint32 // a share, in millionths
}

const million = 1e6

func (r report) put(b []byte) {
	le.PutUint32(b, r.clients)
	le.PutUint32(b[4:], r.lag)
	le.PutUint32(b[8:], r.stalls)
}

func readReport(b []byte) report { return report{le.Uint32(b), le.Uint32(b[4:]), le.Uint32(b[8:])} }

// survey sums up the reports, and drops claimers that are long gone.
func (s *Server) survey(now time.Duration) {
	s.surveyed, s.overall, s.lags, s.stalls = now, report{}, s.lags[:0], s.stalls[:0]
	s.claimers = slices.DeleteFunc(s.claimers, func(n *session) bool {
		if now-n.heard < reportFor {
			s.overall.clients = max(s.overall.clients, n.report.clients)
			s.lags, s.stalls = append(s.lags, n.report.lag), append(s.stalls, n.report.stalls)
		}
		gone := now-n.heard > forgetAfter || n.conn.Pending() > maxUnread
		if gone {
			n.conn.Close()
		}
		return gone
	})
	s.overall.lag, s.overall.stalls = usual(s.lags), usual(s.stalls)
}

// usual is the lower median of the values that aren't 0, or 0 if all are. It reorders them.
func usual(values []uint32) uint32 {
	if values = slices.DeleteFunc(values, func(v uint32) bool { return v == 0 }); len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// SetClients sets the count of clients that this claimer reports. A change goes out at once: while the count of a
// client that has left stands, every other dispatcher seems to be cut off from it.
func (c *Claimer) SetClients(n int) {
	if c.report.clients != uint32(n) {
		c.report.clients = uint32(n)
		c.sendBy(c.env.Now())
	}
}

// MostClients is the most clients that any dispatcher has reported in about the last second.
func (c *Claimer) MostClients() int { return int(c.survey().clients) }

// SetLag sets how late this dispatcher hears its peers, or 0 for nothing to report. It goes out with the next frame.
func (c *Claimer) SetLag(lag time.Duration) { c.report.lag = uint32(lag.Microseconds()) }

// UsualLag is the lower median of the lags that dispatchers report, or 0 if none does.
func (c *Claimer) UsualLag() time.Duration { return time.Duration(c.survey().lag) * time.Microsecond }

// SetStalls sets the share of recent moments in which this dispatcher stalled, and whether to report it. It goes out
// with the next frame.
func (c *Claimer) SetStalls(share float64, report bool) {
	if c.report.stalls = 0; report {
		c.report.stalls = max(uint32(share*million), 1)
	}
}

// UsualStalls is the lower median of the shares that dispatchers report, if any does.
func (c *Claimer) UsualStalls() (share float64, known bool) {
	n := c.survey().stalls
	return float64(n) / million, n > 0
}

func (c *Claimer) survey() (most report) {
	for _, l := range c.links {
		if s := l.survey; c.live&l.bit != 0 {
			most = report{max(most.clients, s.clients), max(most.lag, s.lag), max(most.stalls, s.stalls)}
		}
	}
	return most
}
