package dispatch

// spreadBytes is how much of a new membership goes to the cell's workers at each review. A membership grows with the
// cluster, and among 74 cells of 500 machines each dispatcher would otherwise hold up its queries for 4 MB of writes. There
// it takes about 1.5 s, and a worker needs it only for its next move (journal/control-at-scale.md).
const spreadBytes = 256 << 10

// spreadMembership sends the membership to the next workers that lack it.
func (d *Dispatcher) spreadMembership() {
	sent := 0
	for _, w := range d.workers {
		sent += w.updateMembership()
		if sent >= spreadBytes {
			return
		}
	}
}

// updateMembership sends the membership unless the worker has it, and returns the bytes sent. A worker with a higher number
// gets it too, since that may be another cluster's.
func (w *worker) updateMembership() int {
	d := w.d
	if d.snapshot == nil || w.membership == d.snapshot.Membership.Version {
		return 0
	}
	w.membership = d.snapshot.Membership.Version
	d.sendMembership(w.conn)
	return len(d.membershipJSON)
}
