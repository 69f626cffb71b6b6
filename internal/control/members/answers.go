package members

// MostAnswered reports whether a majority of the voters has answered the trail. In a cluster with no registrars, there is nobody to wait for.
func (t Trail) MostAnswered(l Lists) bool {
	return mostOrNone(l.lineup().Voters(), func(addr string) bool {
		reply, replied := t.registrars.replies[addr]
		return replied && reply.err == nil
	})
}

// MostVetted reports whether a majority of the voters answers the leader, and no registrar has shown a keepsake that it has yet to judge.
func (d *Driver) MostVetted() bool {
	return !d.HasKeepsakes() && mostOrNone(d.lineup.Voters(), func(addr string) bool {
		c := d.contact(addr)
		return c != nil && c.answers()
	})
}

// mostOrNone reports whether over half of some addresses pass a test, or there are none.
func mostOrNone(addrs []string, passes func(addr string) bool) bool {
	passed := 0
	for _, addr := range addrs {
		if passes(addr) {
			passed++
		}
	}
	return len(addrs) == 0 || 2*passed > len(addrs)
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
