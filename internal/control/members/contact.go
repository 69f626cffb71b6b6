package members

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/registrar"
)

// The leader asks each registrar once in askEvery, or during a handover once in hurriedAskEvery.
const askEvery, hurriedAskEvery = time.Second, 200 * time.Millisecond

// contact is the leader's connection to one registrar. It has one inquiry open at a time.
type contact struct {
	driver *Driver
	addr   string
	conn   node.Conn // nil between attempts
	timer  node.Timer
	asking bool
	// account is the last answer. heard says that it came on this connection, and mayBrief that a majority of controllers has
	// confirmed the leader since the first.
	account         registrar.Account
	heard, mayBrief bool
	stopped         bool // by the last dial
	// firstLeft and left are the first and the latest version whose keepsake was sent on this connection. synced is the latest of those
	// that the registrar has synced.
	firstLeft, left, synced uint64
	// A connection first asks for the registrar's keepsake. That may be all that is left of a lost version, so it is replaced only once
	// the leader has judged it. peeking says that the answer is due, and shown has it until then.
	peeking bool
	shown   *registrar.Keepsake
	// knowsOthers is as in that answer, and nil until there has been one.
	knowsOthers *bool
}

// keepContacts makes the contacts those to some addresses.
func (d *Driver) keepContacts(addrs []string) {
	var kept []*contact
	for _, c := range d.contacts {
		if !slices.Contains(addrs, c.addr) {
			c.hangUp(node.Never)
		}
	}
	for _, addr := range addrs {
		c := d.contact(addr)
		if c == nil {
			c = &contact{driver: d, addr: addr}
			c.timer = d.env.NewTimer(c.ask)
		}
		c.hurry()
		kept = append(kept, c)
	}
	d.contacts = kept
}

// LeaveKeepsake has each registrar hold what of returns of a version, unless it does already.
func (d *Driver) LeaveKeepsake(version uint64, of func() []byte) {
	if version == d.keepsake.Version || len(d.contacts) == 0 {
		return
	}
	d.keepsake = registrar.Keepsake{Cluster: d.cluster.KeepsakeName(), Version: version, Data: of()}
	for _, c := range d.contacts {
		if c.heard {
			c.hurry()
		}
	}
}

func (c *contact) owesKeepsake() bool {
	return !c.peeking && c.shown == nil && c.left != c.driver.keepsake.Version
}

// VetKeepsakes passes each keepsake that a registrar has shown to vet, until that reports that the term is over.
func (d *Driver) VetKeepsakes(vet func(addr string, data []byte) (goesOn bool)) {
	for _, c := range d.contacts {
		if c.shown == nil {
			continue
		}
		if !vet(c.addr, c.shown.Data) {
			return
		}
		c.shown = nil
		c.hurry()
	}
}

// HasKeepsakes reports whether there is any for VetKeepsakes.
func (d *Driver) HasKeepsakes() bool {
	return slices.ContainsFunc(d.contacts, func(c *contact) bool { return c.shown != nil })
}

// contact returns the contact to an address, or nil.
func (d *Driver) contact(addr string) *contact {
	for _, c := range d.contacts {
		if c.addr == addr {
			return c
		}
	}
	return nil
}

func (c *contact) answers() bool { return c.heard }

func (c *contact) counts() bool { return c.heard && c.account.Briefed }

func (c *contact) isAccepted() bool {
	return c.heard && c.account.Accepted && c.account.Lineup.Number == c.driver.lineup.Number
}

func (c *contact) canVote() bool { return c.counts() && c.account.CanVote() }

// isTold reports whether the registrar can't go by an earlier lineup. One that is stopped has none, and must be briefed if it starts.
func (c *contact) isTold() bool {
	return c.stopped || (c.heard && c.account.Lineup.Number >= c.driver.lineup.Number)
}

func (c *contact) hasCopied() bool {
	return c.heard && c.account.Copied && c.account.Lineup.Number == c.driver.lineup.Number
}

// dismissAfter lets the lineup's own registrars hear first. A restore may name one of them by a new address, and one that heard the
// lineup under its old address would take itself for left out.
const dismissAfter = 500 * time.Millisecond

func (c *contact) hurry() {
	d := c.driver
	switch {
	case c.asking:
	case slices.Contains(d.lineup.All(), c.addr):
		c.timer.Set(d.env.Now())
	default:
		c.timer.Set(max(d.env.Now(), d.began+dismissAfter))
	}
}

// ask sends an inquiry, on a new connection if the last is still unanswered.
func (c *contact) ask() {
	d := c.driver
	if c.asking {
		c.hangUp(node.Never)
	}
	if c.conn == nil {
		c.conn = d.env.Dial(c.addr, node.Registrar, c)
		c.peeking = true
		node.SendJSON(c.conn, registrar.KindInquiry, registrar.Inquiry{Cluster: d.cluster.KeepsakeName()})
	}
	c.asking = true
	// A copy must wait until the lineup has spread. Its source could otherwise restart afterwards, and grant IDs by the last lineup.
	copies := d.spread && d.lineup.Step == config.Copying && slices.Contains(d.lineup.Copiers(), c.addr)
	q := registrar.Inquiry{Lineup: d.lineup, You: c.addr, Brief: c.mayBrief, Copy: copies, MayLackIdentities: d.cluster.Lists().mayLackIdentities()}
	if c.owesKeepsake() {
		c.left, q.Keepsake = d.keepsake.Version, &d.keepsake
		c.firstLeft = cmp.Or(c.firstLeft, c.left)
	}
	node.SendJSON(c.conn, registrar.KindInquiry, q)
	c.timer.Set(d.env.Now() + silentAfter)
}

func (c *contact) hangUp(redialAt time.Duration) {
	if c.conn != nil {
		c.conn.Close()
	}
	c.conn, c.asking, c.heard, c.mayBrief = nil, false, false, false
	c.stopped, c.shown = false, nil
	c.firstLeft, c.left, c.synced = 0, 0, 0
	c.timer.Set(redialAt)
}

func (c *contact) nextAskAt() time.Duration {
	if c.driver.lineup.Step != "" {
		return c.driver.env.Now() + hurriedAskEvery
	}
	return c.driver.env.Now() + askEvery
}

func (*contact) Opened(node.Conn) {}

func (c *contact) Closed(_ node.Conn, err error) {
	c.hangUp(c.nextAskAt())
	c.stopped = isStopped(err)
}

func (c *contact) Frame(conn node.Conn, kind byte, body []byte) {
	account, err := readAccount(kind, body)
	if err != nil {
		c.Closed(conn, err)
		return
	}
	if c.peeking {
		c.peeking, c.shown = false, account.Keepsake
		c.knowsOthers = new(account.KnowsOthers)
		return
	}
	c.account, c.heard, c.asking, c.stopped = account, true, false, false
	if c.firstLeft <= account.Synced && account.Synced <= c.left { // any other may be of a lost history
		c.synced = account.Synced
	}
	c.timer.Set(c.nextAskAt())
	if c.owesKeepsake() {
		c.hurry()
	}
	if (!account.Briefed || account.Unproven) && !c.mayBrief {
		// A deposed leader could hold a lineup from before one that this registrar knew in its last run.
		c.driver.member.Confirm(func(err error) {
			if err == nil && c.conn == conn && !c.mayBrief {
				c.mayBrief = true
				c.hurry()
			}
		})
	}
}

func readAccount(kind byte, body []byte) (a registrar.Account, err error) {
	if kind != registrar.KindAccount {
		return a, fmt.Errorf("it answered with a frame of kind %d", kind)
	}
	err = json.Unmarshal(body, &a)
	return a, err
}

// probeRegistrar asks a registrar that is to be added about itself.
func (d *Driver) probeRegistrar(addr string, done func(error)) {
	askOnce(d.env, addr, "", func(a registrar.Account, err error) {
		twin := slices.IndexFunc(d.lineup.All(), func(other string) bool {
			c := d.contact(other)
			return other != addr && c != nil && c.account.Run == a.Run
		})
		switch {
		case err != nil:
		case twin >= 0:
			err = fmt.Errorf("it is the same registrar as %s", d.lineup.All()[twin])
		case a.Lineup.Number > d.lineup.Number:
			err = errors.New("it serves another cluster, or has since it was started")
		}
		done(err)
	})
}
