package wire

import (
	"time"

	"larkspur/internal/base/node"
)

// These frames keep clocks and IDs.
const (
	// KindClock holds a Clock. A dispatcher sends it to a client before the Status that answers a Ping. A worker whose batches
	// all look old sends it with only Echo set, and its dispatcher answers with Now added.
	KindClock byte = iota + 70
	// KindReceiving is empty. A node sends it every ReceivingEvery while a large frame holds up all else on a connection.
	KindReceiving
	// KindRenewed goes from a dispatcher to a client: Renewed.
	KindRenewed
	// KindFirstDispatcher goes from a leading controller to a dispatcher that has just joined. It is a heartbeat that holds
	// a time. That long after the join arrived, the cluster had still had no dispatcher, and so had granted no ID.
	KindFirstDispatcher
	// KindTunnel goes between two dispatchers, and carries the frames of a connection to a registrar. See registrar.Tunnel.
	KindTunnel
)

// ReceivingEvery is the least time between two frames of KindReceiving.
const ReceivingEvery = PingEvery / 2

// Clock lets a peer bound the difference between two clocks from both sides.
type Clock struct {
	Echo time.Duration // the asker's clock, when it asked
	// Now is the dispatcher's. For a client it is registrar.Reserver.Uptime, which never jumps ahead.
	Now time.Duration
	// Registrars, now and then, has each registrar's uptime, or node.Never. By those a client can tell that it hasn't slept since
	// before it first heard from this dispatcher.
	Registrars []time.Duration
	Deep       bool // as registrar.Reserver.Deep
}

// Send writes the clock.
func (m *Clock) Send(c node.Conn) {
	b := c.Reserve(KindClock, 16+8*len(m.Registrars)+int(flag(m.Deep)), 0)
	if m.Deep {
		b[len(b)-1] = 1
	}
	putTime(b, m.Echo)
	putTime(b[8:], m.Now)
	for i, uptime := range m.Registrars {
		putTime(b[16+8*i:], uptime)
	}
}

// Parse reads a clock.
func (m *Clock) Parse(b []byte) error {
	deep := len(b)%8 == 1 && b[len(b)-1] == 1
	b = b[:len(b)-int(flag(deep))]
	if len(b) < 16 || len(b)%8 != 0 {
		return ErrMalformed
	}
	*m = Clock{Echo: getTime(b), Now: getTime(b[8:]), Deep: deep}
	for b = b[16:]; len(b) > 0; b = b[8:] {
		m.Registrars = append(m.Registrars, getTime(b))
	}
	return nil
}

// AnswerClock answers a worker's KindClock.
func AnswerClock(c node.Conn, body []byte, now time.Duration) error {
	var m Clock
	err := m.Parse(body)
	m.Now = now
	if err == nil {
		m.Send(c)
	}
	return err
}
