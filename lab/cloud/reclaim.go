package cloud

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
	"larkspur/internal/control/provider"
)

// Reclaim describes the cloud taking back a share of one type's machines.
type Reclaim struct {
	Type       string        `json:"type"`
	Share      float64       `json:"share"`
	Notice     time.Duration `json:"notice"`
	SoldOutFor time.Duration `json:"sold_out_for"`
	Seed       uint64        `json:"seed"` // draws the victims
}

// retryWrite is how long boots and reclaims wait after the ledger could not be written.
const retryWrite = time.Second

// Reclaim warns a share of the type's machines that aren't warned yet, one at least, and returns their names.
func (c *Cloud) Reclaim(r Reclaim) ([]string, error) {
	if c.opts.Catalog.Type(r.Type) == nil {
		return nil, fmt.Errorf("%w %q", provider.ErrUnknownType, r.Type)
	}
	victims := slices.DeleteFunc(sorted(c.live), func(l *lease) bool {
		return l.rent.Type != r.Type || l.reclaimAt != node.Never
	})
	rand.New(rand.NewPCG(r.Seed, 0)).Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	victims = victims[:min(len(victims), max(1, int(math.Round(r.Share*float64(len(victims))))))]

	now := c.opts.Clock()
	var entries []Entry
	if r.SoldOutFor > 0 {
		entries = append(entries, Entry{Event: SoldOut, Type: r.Type, Until: now + r.SoldOutFor})
	}
	names := make([]string, len(victims))
	for i, l := range victims {
		names[i] = l.rent.Name
		entries = append(entries, l.entry(Warned, now+r.Notice))
	}
	if err := c.write(entries); err != nil {
		return nil, err
	}
	c.announce(victims)
	return names, nil
}

// SpotNotice is the notice that a machine gets when the market's price passes its cap, as on EC2.
const SpotNotice = 120 * time.Second

// SetSpotPrice sets the market's price for a type. It warns the machines whose cap is lower, and returns their names.
func (c *Cloud) SetSpotPrice(machineType string, price catalog.Money) (names []string, err error) {
	if c.opts.Catalog.Type(machineType) == nil {
		return nil, fmt.Errorf("%w %q", provider.ErrUnknownType, machineType)
	}
	victims := slices.DeleteFunc(sorted(c.live), func(l *lease) bool {
		return l.rent.Type != machineType || l.reclaimAt != node.Never || l.rent.MaxPrice() >= price
	})
	entries, end := []Entry{{Event: SpotPriced, Type: machineType, Price: price}}, c.opts.Clock()+SpotNotice
	for _, l := range victims {
		names, entries = append(names, l.rent.Name), append(entries, l.entry(Warned, end))
	}
	if err := c.write(entries); err != nil {
		return nil, err
	}
	c.announce(victims)
	return names, nil
}

// announce tells the workers and the controllers of new warnings.
func (c *Cloud) announce(victims []*lease) {
	c.warn(victims)
	c.notify(victims)
	c.advance()
}

// warn passes the notice on to those leases that have one, and a worker to hear it.
func (c *Cloud) warn(leases []*lease) {
	for _, l := range leases {
		if left := l.reclaimAt - c.opts.Clock(); l.booted && l.reclaimAt != node.Never && left > 0 {
			c.opts.Launcher.Warn(l.rent.Name, left)
		}
	}
}

// notify sends notices to the controllers that are connected. The others miss them. With habits, notices are also lost as
// often as replies are.
func (c *Cloud) notify(warned []*lease) {
	for _, s := range c.sessions {
		var notices []provider.Notice
		for _, l := range warned {
			if lost := c.habits.LateShare > 0 && c.env.Rand().Float64() < c.habits.LateShare; !lost && l.rent.Cluster == s.cluster {
				notices = append(notices, provider.Notice{ID: l.rent.Name, Left: max(0, l.reclaimAt-c.opts.Clock())})
			}
		}
		if len(notices) > 0 {
			checked.SendJSON(s.conn, provider.KindNotices, notices)
		}
	}
}

// advance carries out the boots and reclaims that are due, and sets the timer for the next.
func (c *Cloud) advance() {
	now, next := c.opts.Clock(), node.Never
	var entries []Entry
	for _, l := range sorted(c.timed) {
		if l.reclaimAt <= now {
			entries = append(entries, l.entry(Reclaimed, 0))
			continue
		}
		next = min(next, l.reclaimAt)
		switch {
		case l.booted:
		case l.bootAt <= now:
			entries = append(entries, l.entry(Booted, 0))
		default:
			next = min(next, l.bootAt)
		}
	}
	if c.write(entries) != nil {
		next = now + retryWrite
	}
	if next != node.Never {
		next += c.env.Now() - c.opts.Clock()
	}
	c.timer.Set(next)
}
