package ingress

import (
	"larkspur/internal/base/memory"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
)

// A Go client or a proxy can hold an ID itself. It does so to end a query whose dispatcher has gone silent, and a proxy also
// while an answer waits for its own caller. It has no connection to the registrars, so any dispatcher's stage asks them for it.

var holders = [...]wire.Holder{
	registrar.Won: wire.ThisAttempt, registrar.Duplicate: wire.AnotherAttempt, registrar.Unknown: wire.UnknownHolder, registrar.NoRoom: wire.UnknownHolder,
	registrar.Used: wire.UnknownHolder, registrar.Untimely: wire.UnknownHolder,
}

// reserveForClient wins or renews an ID that the peer holds itself. The clock comes before the verdict, so the peer counts none by
// a clock that has stood still.
func (c *Conn) reserveForClient(body []byte) error {
	var m wire.Reservation
	if err := m.Parse(body); err != nil {
		return err
	}
	tell := func(v registrar.Verdict) {
		c.tellTime(m.Asked)
		(&wire.Verdict{Attempt: m.Attempt, Holder: holders[v], Asked: m.Asked}).Send(c.conn)
	}
	if _, revoked := c.cell.Tenant(); revoked || c.stage.reserver == nil || !c.KnowsClock() {
		tell(registrar.Unknown)
		return nil
	}
	request := c.request(m.Key, m.Digest, m.Attempt, m.Sent, c.clock.local(m.By)-c.Hop())
	asks, sender := &c.stage.asks, request.Sender
	if !asks.take(sender) {
		tell(registrar.Unknown)
		return nil
	}
	c.stage.reserver.ReserveForClient(request, m.Renews, func(v registrar.Verdict) {
		asks.giveBack(sender)
		tell(v)
	})
	return nil
}

// No more than maxAsks of clients' own reservations wait for their verdicts, in about 60 MB. The last quarter is for the senders that have
// fewer than fewAsks.
const maxAsks, fewAsks = 200_000, 1000

// asks counts those that wait.
type asks struct {
	all      int64
	bySender map[uint32]int64
}

func (a *asks) take(sender uint32) bool {
	if most := memory.Bound[int64](maxAsks); a.all >= most || (a.all >= most/4*3 && a.bySender[sender] >= fewAsks) {
		return false
	}
	a.all++
	a.bySender[sender]++
	return true
}

func (a *asks) giveBack(sender uint32) {
	a.all--
	a.bySender[sender]--
	if a.bySender[sender] == 0 {
		delete(a.bySender, sender)
	}
}
