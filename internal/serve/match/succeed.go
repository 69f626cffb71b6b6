package match

import "time"

// Succeed starts a new Machine from the one that predicted the same machine by another profile. It keeps what doesn't depend on the
// profile's times: when the open batches end, and the credit that is left.
func (m *Machine) Succeed(now time.Duration, old *Machine) {
	m.inherited = max(now, old.BusyUntil())
	if m.credit.limit == old.knee.listed.limit && m.Type.Burst != nil {
		m.credit.balance, m.credit.at = old.credit.balance, old.credit.at
	}
	m.LoadingUntil = old.LoadingUntil
	m.replan()
}
