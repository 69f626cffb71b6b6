package load

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/scenario"
	"larkspur/lab/stock"
)

// maxWarmConns bounds the connections that all generators open to one gateway in advance. It is half of what one allows.
const maxWarmConns = 4096

// A busy generator of unary calls takes a turn once in 1/unaryPaceDivisor of the shortest deadline, or in maxUnaryPace. Calls that
// are made together find grpc-go's code in the cache, and share writes. The wait counts against their deadlines.
const unaryPaceDivisor, maxUnaryPace = 30, 2 * time.Millisecond

// StockPace returns the node.Pacer's pace for a scenario's generators. It saves only CPU.
func StockPace(s *scenario.Scenario) time.Duration {
	if s.Protocol != catalog.GRPC {
		return 0
	}
	return min(s.Workload.ShortestDeadline()/unaryPaceDivisor, maxUnaryPace)
}

// NewStock is New for a scenario whose protocol isn't the native one. All of a tenant's clients share one caller, as
// the threads of a service share its channels. Of the caller's options, it sets those that follow from the scenario.
func NewStock(env node.Env, o Options, so stock.Options) (*Generator, error) {
	var (
		g *Generator
		s = o.Scenario
	)
	so.Protocol, so.Index, so.Callers = s.Protocol, o.Share, o.Shares
	so.Models = map[uint64]string{}
	for i, target := range targetsOf(s) {
		if target != 0 {
			so.Models[target] = s.Callee(i)
		}
	}
	maxOpen := s.Load.Peak(s.Demand().QPS) * wire.GiveUpAfter(s.Workload.ShortestDeadline()).Seconds()
	pools := max(1, o.Shares) * max(1, len(s.Tenants))
	so.WarmConns = min(int(maxOpen), maxWarmConns*len(so.Gateways)) / pools
	so.Done = func(r *route.Result) { g.stockEnded(r) }
	so.Stray = func(r *route.Result) { g.stray(0, r) }
	callers := map[string]sender{} // by token
	for _, seat := range seatsFor(s, o.Share, max(1, o.Shares)) {
		so.Token, so.Zone = s.Token(o.Secret, seat.Tenant), seat.Zone
		if callers[so.Token] == nil {
			caller, err := stock.New(env, so)
			if err != nil {
				return nil, err
			}
			callers[so.Token] = caller
		}
	}
	g = newGenerator(env, o, func(ro route.Options) sender { return callers[ro.Token] })
	g.stock = true
	return g, nil
}

// stockEnded is ended for a stock client. When its call fails it can't ask who has the ID, so if the ID is sent twice it
// may not say deadline-exceeded, which would be a response beside the other attempt's.
func (g *Generator) stockEnded(r *route.Result) {
	if r.Local && g.run != nil && g.run.twins[r.Handle>>1] != nil {
		r.Outcome = wire.Unavailable
	}
	g.ended(r)
}
