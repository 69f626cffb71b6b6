package dispatch

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/compare"
	"larkspur/internal/serve/dispatch/alarm"
	"larkspur/internal/serve/dispatch/blame"
	"larkspur/internal/serve/dispatch/explain"
	"larkspur/internal/serve/dispatch/health"
	"larkspur/internal/serve/dispatch/tally"
	"larkspur/internal/serve/hostgate"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/modelconfig"
	"larkspur/internal/serve/pipeline"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/ration"
	"larkspur/internal/serve/shadow"
	"larkspur/internal/serve/tracing"
	"larkspur/internal/serve/uplink"
)

// Options configure a Dispatcher.
type Options struct {
	Listen string
	// Advertise, if set, turns the bound address into the one that others dial.
	Advertise   func(bound string) string
	HTTP, GRPC  string // the gateway's addresses, for the membership
	Zone        string // where it runs, if that is known
	Controllers []string
	// CheckFormat judges the format of a query's rows, given the features that the model needs. Default: wire.Format.Check.
	CheckFormat func(f wire.Format, features int) error
	// SendTimings tells clients why each of their queries was missed, for the reports of bench and sim. See wire.Timing.
	SendTimings bool
	// Tracer, if set, records spans for the queries whose callers ask for them.
	Tracer *tracing.Tracer
	// OnVersion is called just before a version is first used.
	OnVersion func(version uint64, hash string)
	// MustRestart, if set, must end the process. A restore may name other registrars, and two lists that were both in
	// use could each grant the same ID.
	MustRestart func(why error)
}

// Dispatcher is one dispatcher. All its methods run on its Env.
type Dispatcher struct {
	env     node.Env
	opts    Options
	addr    string
	uplink  *uplink.Link
	gate    *hostgate.Gate
	rations ration.Issuer

	// ingress owns the queries of this process. The rest of the dispatcher is its cell.
	ingress *ingress.Stage
	// pipelines runs those of them that make several calls, or select their best products.
	pipelines *pipeline.Runner
	// shadows sends copies of them to shadow versions.
	shadows *shadow.Sender

	// snapshot is nil until the first arrives from the controllers.
	snapshot *config.Snapshot
	// policy is never nil, since peers may tell of their versions at any time. It is empty until the first snapshot.
	policy *versions

	// membershipJSON is encoded once, since every client and worker gets it, and it grows with the cluster.
	membershipJSON    []byte
	clientsMembership config.Membership // as they were last told

	// types has the catalog's profiles, by name. See adoptTypes.
	types       map[string]*catalog.Type
	cutProfiles map[cutProfile]*catalog.Type
	// draining names the machines that the version in use gives no more batches.
	draining          map[string]bool
	shortest, longest time.Duration // of the workload's deadlines

	listing listing
	shares  shares
	tenants tenants
	clients []*client
	workers []*worker // attached or not
	queries queryPool
	bundles bundlePool
	batches batchPool
	alarms  alarm.Wheel
	relay   relay
	blame   *blame.Memory
	judge   *compare.Judge
	configs *modelconfig.Fetcher // nil until one is asked for
	// unplaced has the queries that wait for a machine, and until the next review, those that have stopped waiting.
	unplaced []*query

	rematch bool // something has happened that the policy should see
	// matchAt is when the policy has asked to be called again, and what matchDue is set for.
	matchAt  time.Duration
	matchDue node.Timer

	readiness readiness
	recent    recent
	scratch   scratch
	// These measure delay, and protect the cell from it. See path.go, pace.go, limit.go, outliers.go, eject.go, host.go
	// and hedge.go.
	network     *health.Network
	congestion  congestion
	host        host
	hedgeBudget hedgeBudget

	tally         *tally.Tally
	nextDescribed int // among the workers
	log           *explain.Log
}

// New starts a dispatcher. It refuses queries and workers until a leader has confirmed the current version to it.
func New(env node.Env, opts Options) (*Dispatcher, error) {
	if opts.CheckFormat == nil {
		opts.CheckFormat = wire.Format.Check
	}
	if len(opts.Controllers) == 0 {
		return nil, errors.New("a dispatcher needs the controllers' addresses")
	}
	d := &Dispatcher{env: env, opts: opts, types: map[string]*catalog.Type{}, cutProfiles: map[cutProfile]*catalog.Type{}, matchAt: node.Never}
	d.policy = &versions{d: d}
	d.log = explain.NewLog(env.Self().Name, describeCause)
	d.blame = blame.NewMemory(env, d.peerAddrs)
	d.judge = compare.NewJudge(env, d.compared, d.peerAddrs)
	d.network = health.NewNetwork()
	addr, err := env.Listen(opts.Listen, d.accept)
	if err != nil {
		return nil, fmt.Errorf("dispatcher: %w", err)
	}
	d.addr = addr
	if opts.Advertise != nil {
		d.addr = opts.Advertise(addr)
	}
	d.readiness.closingUntil = env.Now()
	d.alarms.Init(env, 2*maxTurnGap)
	d.tally = tally.New(env.Now())
	d.matchDue = env.NewTimer(func() { d.matchAt, d.rematch = node.Never, true })
	d.ingress = ingress.New(env)
	d.pipelines = pipeline.New(env, pipeline.Host{Addr: d.addr, Zone: opts.Zone, Accept: d.accept, Stage: d.ingress})
	d.shadows = shadow.New(env, shadow.Host{Addr: d.addr, Zone: opts.Zone, Accept: d.accept, Stage: d.ingress})
	env.EachTurn(d.turn)
	d.gate = hostgate.New()
	d.gate.KeepHeadroom()
	d.gate.Attach(env)
	node.Every(env, reviewEvery, d.review)
	d.uplink = uplink.New(env, uplink.Options{
		Controllers: opts.Controllers,
		Self:        config.Dispatcher{Name: env.Self().Name, Addr: d.addr, HTTP: opts.HTTP, GRPC: opts.GRPC, Zone: opts.Zone},
		OnSnapshot:  d.use,
		OnOrders:    d.passOrders,
		Summarize:   d.summarize,
	})
	return d, nil
}

// Addr is where workers and clients reach it.
func (d *Dispatcher) Addr() string { return d.addr }

// Ingress returns the stage that owns the queries of this process, which the gateway beside it shares.
func (d *Dispatcher) Ingress() *ingress.Stage { return d.ingress }

// ConfigSnapshot returns the version in use, or nil before the first.
func (d *Dispatcher) ConfigSnapshot() *config.Snapshot { return d.snapshot }

// Ready reports whether it accepts queries.
func (d *Dispatcher) Ready() bool {
	return d.ingress.Reachable() && !d.readiness.leaving
}

func (d *Dispatcher) accept(c node.Conn) node.Handler {
	switch c.Peer().Role {
	case node.Worker:
		return &worker{d: d, conn: c}
	case node.Client, node.Dispatcher, node.Operator:
		return &client{d: d, conn: c, gateway: c.Peer().Role == node.Dispatcher}
	default:
		return nil
	}
}

// turn lets the policy act once on everything that this turn brought.
func (d *Dispatcher) turn() {
	if d.snapshot == nil { // it has taken no query and no machine yet
		return
	}
	now := d.env.Now()
	if s := &d.readiness; d.relay.changed(now) || s.regrouped {
		s.regrouped, s.reweigh, d.rematch = false, true, true
		d.shares.sorted = false
		d.policy.tellServed()
		d.releaseLast(now)
		d.reviewWaiting(now)
		d.placeAgain(now)
	}
	if d.readiness.reweigh {
		d.announce()
	}
	d.rations.Review(now)
	d.ingress.WriteRefusals()
	if d.rematch {
		d.rematch = false
		if next := d.policy.Match(now, (*sink)(d)); next != d.matchAt {
			d.matchAt = next
			d.matchDue.Set(next)
		}
	}
	d.ingress.WriteReplies()
	d.network.LastTurn = now
}

// use switches to a newer version. The policy is fixed for the process's life.
func (d *Dispatcher) use(v *config.Snapshot) {
	if d.snapshot == nil {
		factory, err := policy.Lookup(v.Policy)
		if err != nil {
			d.env.Log().Error("cannot use the configuration", "version", v.Version, "error", err)
			return
		}
		d.readiness.reviewed = d.env.Now()
		d.readiness.graceUntil = d.env.Now() + settleAfter
		d.policy.factory = factory
	} else if v.Lineup().BreaksWith(d.snapshot.Lineup()) && d.opts.MustRestart != nil {
		d.opts.MustRestart(fmt.Errorf("the cluster's registrars are now %v, and this dispatcher has used %v: start it again", v.Registrars, d.snapshot.Registrars))
		return
	}
	if d.opts.OnVersion != nil {
		d.opts.OnVersion(v.Version, v.Hash)
	}
	d.ingress.Use(v)
	if at, first := d.uplink.UnusedAt(); first && d.snapshot == nil {
		d.ingress.UnusedAt(at)
	}
	newMembership := d.snapshot == nil || d.snapshot.Membership.Version != v.Membership.Version || d.snapshot.Cluster != v.Cluster
	skipped := d.snapshot == nil || v.Version != d.snapshot.Version+1
	newDefaults := d.snapshot == nil || d.snapshot.Defaults() != v.Defaults()
	d.snapshot = v
	d.shortest, d.longest = v.Deadlines()
	d.network.Deadline = d.shortest
	d.gate.SetDeadline(v.Defaults().Deadline)
	d.untagWorkers(&v.Catalog)
	d.adoptTypes(&v.Catalog)
	d.adoptModels(skipped)
	d.pipelines.Use(v)
	d.adoptShadows()
	d.dropStrangers()
	d.drain(v.Draining)
	if newDefaults {
		for _, c := range d.clients {
			d.sendDefaults(c.conn)
		}
	}
	d.adoptTenants(v.Tenants)
	if newMembership {
		membership := d.membershipForClients()
		d.membershipJSON, _ = json.Marshal(&membership) // strings and integers, which can't fail
		self := func(x config.Dispatcher) bool { return x.Name == d.env.Self().Name }
		s := &d.readiness
		s.removed, s.capacityWhenRemoved = !slices.ContainsFunc(v.Membership.Dispatchers, self), s.capacity
		d.shares.sorted = false
		if !s.removed && !s.stopping {
			s.leaving, s.reweigh = false, true
		}
		if !membership.SaysTheSame(&d.clientsMembership) {
			d.clientsMembership = membership
			for _, c := range d.clients {
				d.sendMembership(c.conn)
			}
		}
		d.spreadMembership()
	}
}

// adoptTypes takes a catalog's profiles. A type keeps its pointer while its profile stands, so a change of price or quota
// doesn't discard what has been learned about its machines. One that the catalog lacks stays for those that are leaving.
func (d *Dispatcher) adoptTypes(c *catalog.Catalog) {
	for i := range c.Types {
		if t, old := &c.Types[i], d.types[c.Types[i].Name]; old == nil || !old.SameProfile(t) {
			d.types[t.Name] = t
		}
	}
	d.policy.forgetTypes(c)
}

// sendMembership tells a connection all that it needs to route queries: the dispatchers, the models and the defaults.
func (d *Dispatcher) sendMembership(c node.Conn) {
	if d.snapshot != nil {
		copy(c.Reserve(wire.KindMembership, len(d.membershipJSON), 0), d.membershipJSON)
		d.sendRoutes(c)
		d.policy.sendServed(c)
		d.sendDefaults(c)
	}
}

// sendDefaults is for proxies, which connect as any client does. A gateway reads its own dispatcher's snapshot.
func (d *Dispatcher) sendDefaults(c node.Conn) {
	if c.Peer().Role == node.Client {
		node.SendJSON(c, wire.KindDefaults, d.snapshot.Defaults())
	}
}

func remove[T comparable](list []T, item T) []T {
	if i := slices.Index(list, item); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}
