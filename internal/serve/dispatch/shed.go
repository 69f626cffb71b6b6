package dispatch

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/hostgate"
	"larkspur/internal/serve/share"
)

// Gate returns the loop's gate, which the gateway in this process shares.
func (d *Dispatcher) Gate() *hostgate.Gate { return d.gate }

// shed passes a query through the host's gate, and returns why it must be refused, or nil. Its deadline began to run at due.
func (c *client) shed(now, due time.Duration, of *share.Party, in *wire.Query) (cause []byte) {
	d := c.d
	if c.gateway && in.KeptBack == wire.NoShortage && c.conn.Peer().Name == d.env.Self().Name { // its front has asked the gate already
		return nil
	}
	party, bytes := c.gateParty(of, in), int64(in.Rows.PayloadBytes())
	work := hostgate.Query(bytes, 0)
	c.noteArrival(wire.ShortOfCPU, 0, float64(work), in.KeptBack)
	switch {
	case in.KeptBack == wire.ShortOfCPU:
		d.gate.ChargeKeptBack(party)
		return hostgate.Cause
	case in.KeptBack == wire.ShortOfMachines:
		d.gate.ChargeKeptBack(party)
		cause = causeRationed
	case !d.gate.HasRoom(party, now-due-c.link.Hop(), in.Deadline):
		d.gate.ChargeRefusal(party, hostgate.Refusal(bytes))
		c.noteNoRoom(now, wire.ShortOfCPU, 0, float64(work))
		return hostgate.Cause
	default:
		d.gate.Charge(party, work, in.Deadline)
	}
	if !in.IsStage {
		c.noteArrival(wire.ShortOfMachines, in.ModelVersion, float64(in.Rows.Count), in.KeptBack)
	}
	return cause
}

// gateParty returns whose account a query goes on: its tenant's, or without tenants, that of the stock caller or the connection.
func (c *client) gateParty(of *share.Party, in *wire.Query) hostgate.Party {
	switch {
	case of.Tenant != nil:
		return hostgate.Party{ID: uint64(of.Sender()), Share: of.Share}
	case in.Reserved:
		return hostgate.Party{ID: 2*hostgate.FirstSender + uint64(in.Sender), Share: hostgate.SenderShare}
	}
	if c.gateID == 0 {
		c.d.congestion.senders++
		c.gateID = 3*hostgate.FirstSender + c.d.congestion.senders
	}
	return hostgate.Party{ID: c.gateID, Share: hostgate.SenderShare}
}
