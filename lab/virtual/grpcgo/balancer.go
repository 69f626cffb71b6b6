package grpcgo

import (
	"net/netip"
	"slices"
	"time"

	cluster "github.com/envoyproxy/go-control-plane/envoy/config/cluster/v3"

	"larkspur/internal/base/node"
)

const (
	// failoverAfter is how long a priority may be connecting before the next one is tried (gRFC A56).
	failoverAfter = 10 * time.Second
	// keepUnusedFor is how long a priority keeps its connections once a higher one has taken over.
	keepUnusedFor = 15 * time.Minute
)

// locality is one of an xDS assignment. Our servers give each one endpoint.
type locality struct {
	id     string
	addr   netip.AddrPort
	weight uint32
}

// level is the configuration of one priority.
type level struct {
	cluster    string
	localities []locality
	ejection   *cluster.OutlierDetection // nil turns it off
}

// balancer sends calls to the first priority that is ready, or still has time to connect.
type balancer struct {
	channel    *Channel
	priorities []*priority
	inUse      *priority
	updating   bool
}

// priority picks among its ready endpoints at random, by their weights.
type priority struct {
	level
	balancer  *balancer
	started   bool
	endpoints []*endpoint
	state     state
	patient   bool // it is connecting, and failoverAfter has not passed
	failed    bool // it has been failing since it was last ready
	failover  node.Timer
	unused    node.Timer // set while it is kept
	kept      bool

	judging bool
	judge   node.Timer
}

// endpoint is a locality's gateway.
type endpoint struct {
	locality
	subchannel          *subchannel
	successes, failures int // in this interval
	ejectedAt           time.Duration
	ejections           int // lately; it multiplies the time of the next
	ejected             bool
}

func (e *endpoint) count(succeeded bool) {
	if succeeded {
		e.successes++
	} else {
		e.failures++
	}
}

func (e *endpoint) state() state {
	if e.ejected && e.subchannel.state == ready {
		return failing
	}
	return e.subchannel.state
}

// configure takes a whole configuration. A priority lives on, with its connections, if it keeps any of its localities.
func (b *balancer) configure(levels []level) {
	old := b.priorities
	b.priorities, b.updating = nil, true
	for _, l := range levels {
		p := &priority{balancer: b}
		if i := slices.IndexFunc(old, l.continues); i >= 0 {
			p = old[i]
			old = slices.Delete(old, i, i+1)
		}
		p.level, b.priorities = l, append(b.priorities, p)
		if p.started {
			p.apply()
		}
	}
	for _, p := range old {
		p.stop()
	}
	b.updating = false
	b.choose()
}

func (l level) continues(p *priority) bool {
	return p.cluster == l.cluster && slices.ContainsFunc(l.localities, func(next locality) bool {
		return slices.ContainsFunc(p.localities, func(old locality) bool { return old.id == next.id })
	})
}

// choose follows any change of state.
func (b *balancer) choose() {
	if b.updating {
		return
	}
	b.inUse = nil
	for i, p := range b.priorities {
		if b.inUse != nil {
			p.keep()
			continue
		}
		p.start()
		if p.state == ready || p.patient || i == len(b.priorities)-1 {
			b.inUse = p
		}
	}
	b.channel.pickAgain()
}

// pick returns an endpoint if the state is ready.
func (b *balancer) pick() (*endpoint, state) {
	p := b.inUse
	switch {
	case p == nil || b.updating:
		return nil, connecting
	case p.state != ready:
		return nil, p.state
	}
	var picked *endpoint
	total := uint32(0)
	for _, e := range p.endpoints {
		if e.state() == ready {
			total += e.weight
			if b.channel.loop.Rand().Uint32N(total) < e.weight {
				picked = e
			}
		}
	}
	return picked, ready
}

func (p *priority) start() {
	if p.kept {
		p.kept = false
		p.unused.Set(node.Never)
	}
	if p.started {
		return
	}
	loop := p.balancer.channel.loop
	p.started, p.state, p.failed = true, ready, false
	p.judge, p.unused = loop.NewTimer(p.eject), loop.NewTimer(p.stop)
	p.failover = loop.NewTimer(func() {
		p.patient = false
		p.balancer.choose()
	})
	p.apply()
}

func (p *priority) keep() {
	if p.started && !p.kept {
		p.kept = true
		p.unused.Set(p.balancer.channel.loop.Now() + keepUnusedFor)
	}
}

func (p *priority) stop() {
	if !p.started {
		return
	}
	for _, t := range []node.Timer{p.judge, p.unused, p.failover} {
		t.Set(node.Never)
	}
	p.started, p.kept, p.judging, p.patient = false, false, false, false
	for _, e := range p.endpoints {
		e.subchannel.stop()
	}
	p.endpoints = nil
}

// apply brings the endpoints and the ejection in line with the configuration.
func (p *priority) apply() {
	ch, old := p.balancer.channel, p.endpoints
	p.endpoints = nil
	for _, l := range p.localities {
		e := new(endpoint)
		if i := slices.IndexFunc(old, func(e *endpoint) bool { return e.id == l.id && e.addr == l.addr }); i >= 0 {
			e = old[i]
			old = slices.Delete(old, i, i+1)
		} else {
			e.subchannel = ch.connect(l.addr, ch.opts.Connect, ch.opts.Window, p.changed)
		}
		e.locality, p.endpoints = l, append(p.endpoints, e)
	}
	for _, e := range old {
		e.subchannel.stop()
	}
	if on := p.ejection != nil; on != p.judging {
		p.judging = on
		p.judge.Set(node.Never)
		if on {
			p.judge.Set(ch.loop.Now() + p.ejection.GetInterval().AsDuration())
		}
		for _, e := range p.endpoints {
			e.successes, e.failures, e.ejections, e.ejected = 0, 0, 0, false
		}
	}
	p.review()
}

func (p *priority) changed() {
	p.review()
	p.balancer.choose()
}

// review works out the priority's state.
func (p *priority) review() {
	was := p.state
	p.state = failing
	for _, e := range p.endpoints {
		p.state = min(p.state, e.state())
	}
	switch {
	case p.state != connecting:
		p.patient, p.failed = false, p.state == failing
		p.failover.Set(node.Never)
	case was != connecting && !p.failed:
		p.patient = true
		p.failover.Set(p.balancer.channel.loop.Now() + failoverAfter)
	}
}

// eject ends an interval of outlier detection by failure percentage (gRFC A50).
func (p *priority) eject() {
	rule, loop := p.ejection, p.balancer.channel.loop
	var judged []*endpoint
	ejected := 0
	for _, e := range p.endpoints {
		if e.successes+e.failures >= max(1, int(rule.GetFailurePercentageRequestVolume().GetValue())) {
			judged = append(judged, e)
		}
		if e.ejected {
			ejected++
		}
	}
	for _, e := range judged {
		enough := len(judged) >= int(rule.GetFailurePercentageMinimumHosts().GetValue())
		isOutlier := 100*e.failures > int(rule.GetFailurePercentageThreshold().GetValue())*(e.successes+e.failures)
		hasRoom := 100*ejected < int(rule.GetMaxEjectionPercent().GetValue())*len(p.endpoints)
		if enough && isOutlier && hasRoom && loop.Rand().Uint32N(100) < rule.GetEnforcingFailurePercentage().GetValue() {
			if !e.ejected {
				ejected++
			}
			e.ejected, e.ejectedAt, e.ejections = true, loop.Now(), e.ejections+1
		}
	}
	base := rule.GetBaseEjectionTime().AsDuration()
	for _, e := range p.endpoints {
		e.successes, e.failures = 0, 0
		if !e.ejected {
			e.ejections = max(e.ejections-1, 0)
		} else if loop.Now()-e.ejectedAt > min(base*time.Duration(e.ejections), max(base, rule.GetMaxEjectionTime().AsDuration())) {
			e.ejected = false
		}
	}
	p.judge.Set(loop.Now() + rule.GetInterval().AsDuration())
	p.changed()
}
