package members

// Quorum reports whether so many nodes are enough, out of a number.
type Quorum func(have, of int) bool

// Most is the Quorum of over half.
func Most(have, of int) bool { return 2*have > of }

// All is the Quorum that leaves none out.
func All(have, of int) bool { return have >= of }

// metBy reports whether enough of some addresses pass a test. With none, there is nobody to wait for.
func (q Quorum) metBy(addrs []string, passes func(addr string) bool) bool {
	passed := 0
	for _, addr := range addrs {
		if passes(addr) {
			passed++
		}
	}
	return len(addrs) == 0 || q(passed, len(addrs))
}

// Answered reports whether a quorum of the voters has answered the trail.
func (t Trail) Answered(l Lists, q Quorum) bool {
	return q.metBy(l.lineup().Voters(), func(addr string) bool {
		reply, replied := t.registrars.replies[addr]
		return replied && reply.err == nil
	})
}

// Vetted reports whether a quorum of the voters answers the leader, and no registrar has shown a keepsake that it has yet to judge.
func (d *Driver) Vetted(q Quorum) bool {
	return !d.HasKeepsakes() && q.metBy(d.lineup.Voters(), func(addr string) bool {
		c := d.contact(addr)
		return c != nil && c.answers()
	})
}

// KeepsakesAt asks some registrars about once a second, and returns the keepsakes that they have shown so far, by address.
func (t Trail) KeepsakesAt(addrs []string) map[string][]byte {
	t.registrars.ask(addrs)
	kept := map[string][]byte{}
	for _, addr := range addrs {
		if k := t.registrars.replies[addr].Keepsake; k != nil {
			kept[addr] = k.Data
		}
	}
	return kept
}
