package match

import (
	"encoding/binary"
	"math"
	"time"

	"larkspur/internal/base/wire"
)

// Notes sums up what has been learned, for the machine to carry to its next dispatcher. Without them, that one would
// assume a full credit, and drive a machine that has none into throttling.
func (m *Machine) Notes(now time.Duration) (n wire.Notes) {
	balance := m.credit.balance - Scale(m.credit.at-now, m.credit.income())
	for i, v := range [4]float64{m.pace.expected(), m.pace.noise, m.credit.share, balance.Seconds()} {
		binary.LittleEndian.PutUint32(n[4*i:], math.Float32bits(float32(v)))
	}
	return n
}

// Inherit starts a new Machine from an earlier dispatcher's notes and unfinished batches.
func (m *Machine) Inherit(now time.Duration, a *wire.Attach) {
	var v [4]float64
	for i := range v {
		v[i] = float64(math.Float32frombits(binary.LittleEndian.Uint32(a.Notes[4*i:])))
	}
	speed, sigma, share, balance := v[0], v[1], v[2], v[3]
	positive := speed > 0 && sigma > 0 && share > 0
	if positive && !math.IsNaN(balance) {
		m.pace.mean, m.pace.noise, m.pace.variance = speed, sigma, sigma*sigma/4
		m.pace.refresh()
		m.knee.settle(now, speed)
		if share < 0.999*m.credit.share {
			m.correct(now, share, 0)
		}
		m.credit.balance, m.credit.at = Scale(time.Second, balance), now-m.Link.Hop-a.NotesAge
	}
	var running, waiting time.Duration
	for i, r := range a.Running {
		if i < m.Type.Slots {
			running = max(running, m.Predict(r.Products)-r.For)
			// A machine that is dropped for its silence has had no result to learn from. This batch is the only sign.
			if multiple := float64(r.For) / float64(m.Type.Time(r.Products, 1)); multiple > maxStep {
				m.pace.mean = max(m.pace.mean, multiple)
				m.pace.refresh()
			}
		} else {
			waiting = max(waiting, m.Predict(r.Products))
		}
	}
	m.inherited = now - m.Link.Hop + running + waiting
	m.replan()
}
