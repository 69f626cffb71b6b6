package ingress

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/predlog"
)

// openEntry starts a sampled query's entry in the prediction log. One that is shed keeps no rows, since the host has no room for them.
func (c *Conn) openEntry(now time.Duration, in *wire.Query, terms *Terms) *predlog.Entry {
	tenant, _ := c.cell.Tenant()
	q := predlog.Query{
		Digest: in.Digest, Protocol: predlog.Native, Tenant: tenant, Target: in.ModelVersion,
		Arrived: time.Unix(0, int64(c.stage.env.WallClock()-(now-terms.Due))), Deadline: in.Deadline,
	}
	if c.proxy != nil {
		q.Protocol = predlog.Proxy
	}
	rows := in.Rows
	if terms.Shed != nil {
		rows = rows.Outline()
	}
	return c.stage.Log.Open(q, &rows)
}
