package registrar

import (
	"time"

	"larkspur/internal/base/node"
)

// A proxy holds the IDs of its answers through dispatchers, and the registrars can't hear its silence (see silence.go). So the
// reserver remembers each key that it has lent to one, until just after the proxy's hold ends. If the proxy is silent then, the
// key is pinned until it is heard again or leaves.

const (
	// A loan is reviewed reviewAfter its end, which leaves over a second for the pin. Its borrower has dropped the answer if it has
	// been heard within borrowerSilence.
	borrowerSilence = 500 * time.Millisecond
	reviewAfter     = dropWithin + borrowerSilence
	// Past maxLoans, which take 80 MB, a pin is left to run its course, and its loan is forgotten.
	maxLoans = 2 << 20
)

// Borrower is one proxy, on all of its connections.
type Borrower struct {
	heard time.Duration
	conns int
	left  bool // it has closed its last connection, as its kernel does when it dies
}

type loan struct {
	borrower *Borrower
	key      Key
	holder   holder
	tries    uint8 // to pin it
	pinned   bool
}

// loans are one reserver's.
type loans struct {
	borrowers map[uint64]*Borrower
	due       map[time.Duration][]loan // by the tick of their review
	reviewed  time.Duration            // the last tick that has been
	count     int
}

// Borrower returns the proxy with that number, for a new connection.
func (c *Reserver) Borrower(number uint64) *Borrower {
	ls := &c.loans
	if ls.borrowers == nil {
		ls.borrowers, ls.due = map[uint64]*Borrower{}, map[time.Duration][]loan{}
	}
	if ls.borrowers[number] == nil {
		ls.borrowers[number] = new(Borrower)
	}
	b := ls.borrowers[number]
	b.heard, b.conns, b.left = c.env.Now(), b.conns+1, false
	c.Guard() // a proxy may share this host, and stop with it
	return b
}

// Heard notes a sign of life.
func (b *Borrower) Heard(now time.Duration) { b.heard = now }

// Closed notes the end of a connection, and whether the proxy's end has closed it.
func (b *Borrower) Closed(byProxy bool) {
	b.conns--
	b.left = byProxy && b.conns == 0
}

// Lend notes that the borrower may let the key's answer leave until then.
func (c *Reserver) Lend(to *Borrower, key Key, attemptNumber uint32, until time.Duration) {
	c.loans.add(loan{borrower: to, key: key, holder: holder(attemptNumber) & attemptMask}, until+reviewAfter)
}

func (ls *loans) add(l loan, at time.Duration) {
	tick := max(at/tickLength+1, ls.reviewed+1)
	ls.due[tick], ls.count = append(ls.due[tick], l), ls.count+1
}

func (c *Reserver) reviewLoans(now time.Duration) {
	ls := &c.loans
	for ; ls.count > 0 && ls.reviewed < now/tickLength; delete(ls.due, ls.reviewed) {
		ls.reviewed++
		for _, l := range ls.due[ls.reviewed] {
			ls.count--
			c.reviewLoan(l, now)
		}
	}
	ls.reviewed = now / tickLength
	for number, b := range ls.borrowers {
		if silence := now - b.heard; b.conns == 0 && (silence > LongestSilence || (b.left && silence > Keep)) {
			delete(ls.borrowers, number)
		}
	}
}

func (c *Reserver) reviewLoan(l loan, now time.Duration) {
	const maxTries = uint8(Keep / Patience)
	silence := now - l.borrower.heard
	cl := reservation{key: l.key, holder: l.holder, sentAfter: node.Never, by: now + Patience}
	switch stopped := !l.borrower.left && silence > borrowerSilence; {
	case silence >= LongestSilence:
	case !stopped && l.tries > 0:
		cl.pin = unpin
		c.addRenewal(cl, func(Verdict) {})
	case !stopped, !l.pinned && l.tries == maxTries:
	case l.pinned:
		c.loans.add(l, now+Patience)
	default:
		cl.pin = pinFor(LongestSilence - silence)
		c.addRenewal(cl, func(v Verdict) {
			if l.tries, l.pinned = l.tries+1, v == Won; v != Duplicate && c.loans.count < maxLoans {
				c.loans.add(l, now+Patience)
			}
		})
	}
}
