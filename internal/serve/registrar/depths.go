package registrar

// depths says how much of their memory some registrars have.
type depths struct {
	whole, stranded  voters
	caughtUp, needed voters
	deep, seemsDeep  voters
	blank            voters
}

// note takes one registrar's standing.
func (d *depths) note(one voters, s *standing) {
	d.whole, d.stranded = d.whole.with(one, s.remembers >= Recent), d.stranded.with(one, s.remembers >= LookBack && s.stranded)
	d.caughtUp, d.needed = d.caughtUp.with(one, s.caughtUp), d.needed.with(one, s.needed)
	d.deep, d.seemsDeep = d.deep.with(one, s.remembers >= Keep), d.seemsDeep.with(one, s.seemsDeep)
	d.blank = d.blank.with(one, s.blank)
}

// counting returns the voters whose votes count, given their depths as they voted.
//
// A request may have waited unseen, so a registrar that lacks some of its memory counts only when it and this reserver both see no
// majority that has it. Otherwise one that has just restarted, and one that missed a key, would grant that again. The rule applies
// at each depth in turn: after a majority has lost its memory, none is deep for Keep, but a blank one still doesn't count beside
// two that are whole.
func (c *Reserver) counting(d *depths) voters {
	counted, present, now := c.voters.members, c.live&c.briefed, &c.depths
	narrow := func(have, had, excused, wereExcused voters) {
		if !c.cards.meet(c.voters, present&have) {
			have, had = have|excused, had|wereExcused
		}
		present, counted = present&have, counted&had
	}
	narrow(now.whole, d.whole, now.stranded, d.stranded)
	narrow(now.caughtUp, d.caughtUp, now.needed, d.needed)
	narrow(now.deep, d.deep, counted, counted)
	return counted
}

// survivors returns the voters that have caught up or kept their disks, answer, and were sent the batch. After a loss, a majority
// that has yet to copy them wins nothing without their grants, since they alone may have the key.
func (c *Reserver) survivors(b *batch) voters {
	return c.voters.members & c.live & c.briefed & (c.depths.caughtUp | c.depths.seemsDeep) & (b.awaited | b.answered)
}

// Deep reports whether a majority of the registrars is reached that has its keys for Keep, by its memory or by credible disks.
func (c *Reserver) Deep() bool {
	c = c.way()
	return c.cards.meet(c.voters, c.voting()&c.depths.seemsDeep)
}
