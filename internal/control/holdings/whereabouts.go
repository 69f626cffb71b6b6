package holdings

import "time"

// While a dispatcher restarts, its machines are guests in other cells. Their copies stay as they are, since the machines will be back
// together before any could have moved. Only their time is divided by where they really are.
const (
	// A guest settles after settleAfter. It does so after settleSoon if its old dispatcher has been well for that long, and so doesn't want it.
	settleAfter, settleSoon = time.Minute, 15 * time.Second
	// A dispatcher that reports nothing for silentAfter has been unwell.
	silentAfter = time.Second
)

// whereabouts says which cell a machine is in, and which it belongs to.
type whereabouts struct {
	cell, home string
	leftAt     time.Duration // its home
	former     string        // the cell that reported it before, until that one says that it has gone
}

// spell is a time through which a dispatcher has kept reporting.
type spell struct{ from, until time.Duration }

func (w *whereabouts) attach(dispatcher string, now time.Duration) {
	if w.cell == w.home {
		w.leftAt = now
	}
	if dispatcher != w.cell {
		w.former, w.cell = w.cell, dispatcher
	}
}

// detach takes a dispatcher's word that a machine has gone. After a short stay, its word that the machine had come may have followed
// the next cell's. Dispatchers report only changes, so the machine's orders would go to the wrong one for good.
func (t *Tracker) detach(m *machine, dispatcher string, now time.Duration) {
	former, known := t.dispatchers[m.former]
	formerReports := known && now <= former.until+silentAfter
	if dispatcher == m.cell && formerReports {
		m.attach(m.former, now)
	}
	if dispatcher == m.former {
		m.former = ""
	}
}

// forgetFormer drops what a dispatcher has said of machines that are now elsewhere, since it is about to list all that it has.
func (t *Tracker) forgetFormer(dispatcher string) {
	for _, m := range t.machines {
		if m.former == dispatcher {
			m.former = ""
		}
	}
}

func (t *Tracker) hearFrom(dispatcher string, now time.Duration) {
	s := t.dispatchers[dispatcher]
	if now > s.until+silentAfter {
		s.from = now
		for name, other := range t.dispatchers {
			if now > other.until+settleAfter {
				delete(t.dispatchers, name)
			}
		}
	}
	s.until = now
	t.dispatchers[dispatcher] = s
}

// homeOf returns the cell that a machine's copies are placed for.
func (t *Tracker) homeOf(m *machine, now time.Duration) string {
	old := t.dispatchers[m.home]
	unwanted := old.until >= max(old.from, m.leftAt)+settleSoon
	settled := unwanted || now >= m.leftAt+settleAfter
	if m.home == "" || !m.serves() || settled {
		m.home = m.cell
	}
	if m.home != m.cell {
		t.wakeAt(now + silentAfter)
	}
	return m.home
}
