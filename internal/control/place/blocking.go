package place

import "slices"

// wouldSilence reports whether a load on the machine might leave some version with no copy that answers, where waiting for another
// machine's load to end would avoid that. A machine that Blocks may answer nothing while it loads.
func (m *machine) wouldSilence() bool {
	return m.Blocks && slices.ContainsFunc(m.copies, func(r replica) bool {
		return r.state == Held && r.Load > 0 && r.awaitsCopyBeside(m)
	})
}

// awaitsCopyBeside reports whether no other machine is sure to answer for the version, and one will be once its loads have ended.
func (v *version) awaitsCopyBeside(m *machine) (awaits bool) {
	for _, other := range v.holders {
		i := slices.IndexFunc(other.copies, func(r replica) bool { return r.version == v })
		if other == m || i < 0 {
			continue
		}
		switch r := other.copies[i]; {
		case r.state == Held && (other.loads == 0 || !other.Blocks):
			return false
		case r.state != Failed && other.loads > 0 && !r.overdue:
			awaits = true
		}
	}
	return awaits
}
