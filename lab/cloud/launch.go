package cloud

import (
	"cmp"
	"reflect"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

// requestKey names a request. Each cluster has tokens of its own.
type requestKey struct{ cluster, token string }

// launch returns the outcome that a request's token has, after deciding it if the token is new.
func (c *Cloud) launch(call *provider.Call, withdraw bool) (provider.Outcome, error) {
	r, now, plain := new(call.Request), c.opts.Clock(), c.opts.Habits == nil
	r.First = false // the ledger has never held it
	key := requestKey{call.Cluster, r.Token}
	if _, answered := c.answers[key]; !answered {
		expires := node.Never
		if plain && call.Expires != 0 {
			expires = call.Expires
		}
		entries := []Entry{{Event: Answered, Cluster: call.Cluster, Request: r, Refusal: provider.ErrWithdrawn}}
		if !withdraw || !plain {
			entries = c.fill(call.Cluster, r, now)
		}
		if err := c.writeBy(expires, entries); err != nil {
			return provider.Outcome{}, err
		}
		c.timer.Set(c.env.Now())
	}
	answer := c.answers[key]
	if !reflect.DeepEqual(answer.Request, r) {
		return provider.Outcome{}, provider.ErrTokenReused
	}
	out := provider.Outcome{Refusal: answer.Refusal}
	for _, m := range r.Machines[:answer.Filled] {
		out.Instances = append(out.Instances, c.leases[m.Name].describe(now))
	}
	return out, nil
}

// fill returns the entries for a new request: its answer, and a rent for each machine until one has to be refused.
//
// A machine's name is its ID here, so a name is rented at most once. A request that repeats a name gets the machine
// that has it. That is how a machine that an earlier release had requested, without a token, is found again.
func (c *Cloud) fill(cluster string, r *provider.Request, now time.Duration) []Entry {
	answer := Entry{Event: Answered, Cluster: cluster, Request: r}
	t, price, first := c.opts.Catalog.Type(r.Type), cmp.Or(c.spotPrices[r.Type], c.prices[r.Type]), c.inFirstPool(r)
	var rents []Entry
	seen := map[string]bool{}
	for _, m := range r.Machines {
		badName := m.Name == "" || seen[m.Name]
		switch l := c.leases[m.Name]; {
		case badName || (r.Runs != nil && r.Runs.Check() != nil):
			answer.Refusal = provider.ErrInvalid
		case l != nil:
			otherTerms := func() bool { return l.rent.Type != r.Type || l.rent.MaxPrice() > r.MaxPrice }
			if l.rent.Cluster != cluster || (c.live[m.Name] != nil && otherTerms()) {
				answer.Refusal = provider.ErrInvalid
			}
		case t == nil:
			answer.Refusal = provider.ErrUnknownType
		case c.isSoldOut(r.Type):
			answer.Refusal = provider.ErrSoldOut
		case t.MaxCount > 0 && c.counts[r.Type]+len(rents) >= t.MaxCount:
			answer.Refusal = provider.ErrQuota
		case price > r.MaxPrice:
			answer.Refusal = provider.ErrPrice
		default:
			e := Entry{
				Event: Rented, Name: m.Name, Type: r.Type, Price: price, Seat: m.Seat, Until: now,
				Cap: r.MaxPrice, Cluster: cluster, Token: r.Token, Zone: t.Zone,
			}
			if !first {
				e.Until += t.Boot
			}
			rents = append(rents, e)
		}
		if answer.Refusal != "" {
			break
		}
		seen[m.Name] = true
		answer.Filled++
	}
	if !first && float64(len(rents)) > c.rents.Tokens(now) {
		answer.Filled, answer.Refusal, rents = 0, provider.ErrThrottled, nil
	}
	return append([]Entry{answer}, rents...)
}

// inFirstPool reports whether a request was saved together with the first that launched anything. The machines of
// those requests skip their boot time and the rate limit.
func (c *Cloud) inFirstPool(r *provider.Request) bool {
	return len(c.launched) == 0 || (c.firstRequest != nil && r.Version == c.firstRequest.Version)
}
