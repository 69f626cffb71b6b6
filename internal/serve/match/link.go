package match

import "time"

// Yield is Strength, or less if the machine's link can't bring it that many products, in queries of that mean size.
func (m *Machine) Yield(querySize float64) float64 {
	if m.Link.Rate == 0 {
		return m.Strength()
	}
	return min(m.Strength(), m.Link.Rate/m.Type.Limit(time.Hour, querySize))
}

// bookLink notes the time for which a batch of n products holds a link that has a rate.
func (m *Machine) bookLink(now time.Duration, n int) {
	if l := m.Link; l.Rate > 0 {
		l.free = max(l.free, now) + Scale(time.Second, float64(n)/l.Rate)
	}
}
