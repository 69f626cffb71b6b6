// Package cloud is the simulated provider: boot times, quotas, prices, reclaims, the habits of a real cloud, and a durable
// ledger.
//
// It knows nothing of the budget, so its ledger can judge whether the controllers kept to it.
package cloud

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

// Machine is what a worker is started with.
type Machine struct {
	Name       string            `json:"name"`
	Type       catalog.Type      `json:"type"`
	Seat       int               `json:"seat"`
	Membership config.Membership `json:"roster"`
	// Runs is nil for Described, the model version that the cloud's catalog describes. The worker puts it into the type's command.
	Runs      *provider.Runs  `json:"runs,omitempty"`
	Described catalog.ModelID `json:"described,omitzero"`
	// First says that it is in the cluster's first pool.
	First bool `json:"first,omitempty"`
}

// Launcher runs the workers, which outlive the cloud. It is called on the cloud's goroutine, after the ledger is
// written and never inside New, and must not block.
type Launcher interface {
	// Start is called once, when the machine has booted.
	Start(m Machine)
	// Warn passes on a reclaim notice. It may be repeated after a restart of the cloud.
	Warn(name string, left time.Duration)
	// Kill ends a worker at once. The worker may be dead already.
	Kill(name string)
}

// Options configure a Cloud.
type Options struct {
	Listen   string
	Catalog  catalog.Catalog
	Store    Store
	Launcher Launcher
	// Habits, if set, make it behave like EC2.
	Habits *Habits
	// Clock is the ledger's clock, which must carry on across restarts. It defaults to the Env's, which doesn't.
	Clock func() time.Duration
	// Accept, if set, takes connections from roles other than controllers, such as hosts.
	Accept func(node.Conn) node.Handler
	// OnEntry, if set, gets each new entry once it is durable.
	OnEntry func(Entry)
}

// lease is a machine that was rented, now or in the past.
type lease struct {
	rent       Entry
	membership *config.Membership
	runs       *provider.Runs
	bootAt     time.Duration // Never in a lost zone
	booted     bool
	first      bool          // it is in the first pool
	mark       string        // of its release
	reclaimAt  time.Duration // Never unless warned
	// Listings show its launch from listedAt, and its end from endListedAt, which is Never until it has ended.
	listedAt, endListedAt time.Duration
}

// Cloud is the provider. Its whole state is the result of applying its ledger.
type Cloud struct {
	env    node.Env
	opts   Options
	addr   string
	habits Habits // zero without any

	ledger          []Entry
	leases          map[string]*lease // ended ones too
	launched        []*lease          // the same, oldest first
	live            map[string]*lease
	timed           map[string]*lease // booting or warned
	counts          map[string]int    // of live leases, by type
	prices          map[string]catalog.Money
	soldOut         map[string]time.Duration
	dark            map[string]time.Duration // until when each zone is lost
	spotPrices      map[string]catalog.Money // of the types whose price floats
	rents, releases Bucket

	answers map[requestKey]Entry
	// firstRequest is the first that launched anything. It is nil in a ledger that an earlier release began.
	firstRequest *provider.Request
	// request and membership are those of the latest answer, whose rents follow it in the ledger.
	request    *provider.Request
	membership *config.Membership

	timer    node.Timer
	sessions []*session
}

// New replays the ledger and starts listening.
func New(env node.Env, opts Options) (*Cloud, error) {
	if opts.Clock == nil {
		opts.Clock = env.Now
	}
	c := &Cloud{
		env: env, opts: opts,
		leases: map[string]*lease{}, live: map[string]*lease{}, timed: map[string]*lease{},
		counts: map[string]int{}, prices: map[string]catalog.Money{}, soldOut: map[string]time.Duration{},
		spotPrices: map[string]catalog.Money{}, answers: map[requestKey]Entry{},
		dark: map[string]time.Duration{},
	}
	if opts.Habits != nil {
		c.habits = *opts.Habits
		c.rents.Limit, c.releases.Limit = c.habits.Rents, c.habits.Releases
	}
	for _, t := range opts.Catalog.Types {
		c.prices[t.Name] = t.Price
	}
	entries, err := opts.Store.Load()
	if err != nil {
		return nil, fmt.Errorf("reading the ledger: %w", err)
	}
	for i, e := range entries {
		if e.Name != "" && e.Event != Rented && c.leases[e.Name] == nil {
			return nil, fmt.Errorf("ledger entry %d: %s was never rented", i+1, e.Name)
		}
		if e.Event == Answered && e.Request == nil {
			return nil, fmt.Errorf("ledger entry %d answers no request", i+1)
		}
		c.apply(e)
	}
	for _, l := range sorted(c.live) {
		if opts.Catalog.Type(l.rent.Type) == nil {
			return nil, fmt.Errorf("the ledger has a machine of type %q, which the catalog lacks", l.rent.Type)
		}
	}
	c.addr, err = env.Listen(opts.Listen, c.accept)
	if err != nil {
		return nil, err
	}
	c.timer = env.NewTimer(c.advance)
	c.timer.Set(env.Now())
	env.NewTimer(func() { c.warn(sorted(c.timed)) }).Set(env.Now())
	return c, nil
}

// Addr is where the cloud listens.
func (c *Cloud) Addr() string { return c.addr }

// Ledger returns every entry so far. The caller must not change it.
func (c *Cloud) Ledger() []Entry { return c.ledger }

// Running reports whether a machine has booted and not ended. A launcher that was out of touch kills the others.
func (c *Cloud) Running(name string) bool { return c.live[name] != nil && c.live[name].booted }

// SetPrice sets the price of new rentals.
func (c *Cloud) SetPrice(machineType string, price catalog.Money) error {
	if c.opts.Catalog.Type(machineType) == nil {
		return fmt.Errorf("%w %q", provider.ErrUnknownType, machineType)
	}
	return c.write([]Entry{{Event: Priced, Type: machineType, Price: price}})
}

// write makes entries durable, and only then acts on them.
func (c *Cloud) write(entries []Entry) error { return c.writeBy(node.Never, entries) }

// writeBy is write, unless the store holds the entries up until a time on the ledger's clock.
func (c *Cloud) writeBy(expires time.Duration, entries []Entry) error {
	if len(entries) == 0 {
		return nil
	}
	now := c.opts.Clock()
	if now >= expires {
		return ErrExpired
	}
	for i := range entries {
		entries[i].At = now
	}
	inTime := func() error {
		if c.opts.Clock() >= expires {
			return ErrExpired
		}
		return nil
	}
	if err := c.opts.Store.Append(entries, inTime); errors.Is(err, ErrExpired) {
		return err
	} else if err != nil {
		c.env.Log().Error("writing the ledger", "err", err)
		return ErrLedger
	}
	for _, e := range entries {
		c.apply(e)
		if c.opts.OnEntry != nil {
			c.opts.OnEntry(e)
		}
		switch l := c.leases[e.Name]; {
		case e.Event == Booted:
			c.opts.Launcher.Start(Machine{e.Name, c.typeOf(l), e.Seat, *l.membership, l.runs, c.opts.Catalog.First(), l.first})
			c.warn([]*lease{l})
		case (e.Event == Released || e.Event == Reclaimed) && l.booted:
			c.opts.Launcher.Kill(e.Name)
		}
	}
	return nil
}

func (c *Cloud) apply(e Entry) {
	c.ledger = append(c.ledger, e)
	switch l := c.leases[e.Name]; e.Event {
	case Rented:
		l = &lease{rent: e, membership: cmp.Or(c.membership, &config.Membership{}), bootAt: c.bootTime(&e), reclaimAt: node.Never}
		l.listedAt, l.endListedAt = e.At+c.habits.lag(e.Name, Rented), node.Never
		if len(c.launched) == 0 {
			c.firstRequest = c.request
		}
		if c.request != nil {
			l.runs, l.first = c.request.Runs, c.inFirstPool(c.request)
		}
		if c.request != nil && !c.inFirstPool(c.request) {
			c.rents.Spend(e.At)
		}
		c.launched = append(c.launched, l)
		c.leases[e.Name], c.live[e.Name], c.timed[e.Name] = l, l, l
		c.counts[e.Type]++
	case Booted:
		l.booted = true
		if l.reclaimAt == node.Never {
			delete(c.timed, e.Name)
		}
	case Marked:
		l.mark = e.Token
	case Warned:
		l.reclaimAt, c.timed[e.Name] = e.Until, l
	case Released, Reclaimed:
		l.endListedAt = e.At + c.habits.lag(e.Name, Released)
		if e.Event == Released {
			l.mark = e.Token
			c.releases.Spend(e.At)
		}
		c.counts[e.Type]--
		delete(c.live, e.Name)
		delete(c.timed, e.Name)
	case Priced:
		c.prices[e.Type] = e.Price
	case SoldOut:
		c.soldOut[e.Type] = max(c.soldOut[e.Type], e.Until)
	case ZoneLost:
		c.darken(&e)
	case SpotPriced:
		c.spotPrices[e.Type] = e.Price
	case Answered:
		c.answers[requestKey{e.Cluster, e.Request.Token}] = e
		c.request, c.membership = e.Request, &e.Request.Membership
	case Fenced:
		c.membership = cmp.Or(e.Membership, c.membership)
	}
}

// typeOf returns the type of a lease's machine, as its model version makes it. The command is always the cloud's own.
func (c *Cloud) typeOf(l *lease) catalog.Type {
	t := *c.opts.Catalog.Type(l.rent.Type)
	if l.runs == nil {
		return t
	}
	return l.runs.On(t)
}

// entry returns an entry about the lease.
func (l *lease) entry(event Event, until time.Duration) Entry {
	return Entry{Event: event, Name: l.rent.Name, Type: l.rent.Type, Price: l.rent.Price, Seat: l.rent.Seat, Until: until}
}

func sorted(leases map[string]*lease) []*lease {
	return slices.SortedFunc(maps.Values(leases), func(a, b *lease) int { return cmp.Compare(a.rent.Name, b.rent.Name) })
}
