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
