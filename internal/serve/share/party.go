package share

import (
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/serve/retry"
)

const (
	// activeFor is how long a party counts as active after a query. It is one sample of the planner's.
	activeFor = time.Second
	// A party earns one credit for a usual query, up to maxCredit either way, and loses oddCost for any other. So it
	// has some while under a tenth of its queries are odd, and a flood takes it away within twenty queries.
	oddCost, maxCredit = 9, 180
)

// Party is all that a dispatcher keeps of a tenant or a sender.
type Party struct {
	// Share is the part of the machine time that its Weight entitles it to, from 0 to 1.
	Weight, Share      float64
	Tenant             *config.Tenant // nil for a sender
	Open, Bytes, Conns int64          // its open queries, their rows, and its connections
	Usage              config.TenantUsage
	Failures           retry.Sender

	activeUntil time.Duration
	credit      int
}

// NewSender returns the party of one sender, in a cluster without tenants. All senders have the same weight.
func NewSender() *Party { return &Party{Weight: 1} }

// Sender is the party's wire.Query.Sender.
func (p *Party) Sender() uint32 {
	if p.Tenant == nil {
		return 0
	}
	return p.Tenant.Sender()
}

// Revoked reports whether the party may send nothing.
func (p *Party) Revoked() bool { return p.Tenant != nil && p.Tenant.Revoked }

// Count notes a query that has ended.
func (p *Party) Count(now time.Duration, inTime, refused bool) {
	p.activeUntil = now + activeFor
	p.Usage.Queries++
	if inTime {
		p.Usage.InTime++
	} else if refused {
		p.Usage.Refused++
	}
}

// Judge notes whether a query was odd: over the party's share, or unlike any in the workload.
func (p *Party) Judge(odd bool) {
	if odd {
		p.credit = max(p.credit-oddCost, -maxCredit)
	} else {
		p.credit = min(p.credit+1, maxCredit)
	}
}

// Calm reports whether the party has a weight, and has lately sent mostly what the pool is planned for.
func (p *Party) Calm(now time.Duration) bool { return p.Weight > 0 && p.Active(now) && p.credit > 0 }

// Active reports whether the party has sent lately.
func (p *Party) Active(now time.Duration) bool { return now < p.activeUntil }
