package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

// askAsWeb declares the tenant "web" with that token and salt, and returns the outcome of its query. Its client may change the key.
func (r *rig) askAsWeb(token string, salt uint64, id string, flipped uint64) (outcome wire.Outcome) {
	r.snapshot.Tenants = config.Tenants{{Name: config.DefaultTenant, Weight: 1}, {Name: "web", Weight: 1, TokenHash: auth.Hash(token), Salt: salt}}
	r.publish()
	r.world.RunFor(100 * ms)
	client := r.start(node.Client, token)
	router := route.New(client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Token: token, Done: func(res *route.Result) { outcome = res.Outcome }})
	r.world.RunFor(500 * ms)
	client.Post(func() {
		q, err := route.Pack(id, 1, []uint64{1}, nil, deadline)
		must(r.t, err)
		q.Due, q.Key = client.Now(), q.Key^flipped
		router.Send(&q)
	})
	r.world.RunFor(500 * ms)
	return outcome
}

func TestATenantThatIsAddedAgainKeepsItsIDs(t *testing.T) {
	r := newRig(t, few)
	first, again := r.askAsWeb("before", 1<<63, "order", 0), r.askAsWeb("after", 3<<62, "order", 0)
	if first != wire.Predicted || again != wire.Duplicate {
		t.Errorf("the ID got %v, and then %v", first, again)
	}
}

func TestATenantCannotReserveAnothersID(t *testing.T) {
	const salt = 1 << 63
	for _, flipped := range []uint64{0, salt} {
		r := newRig(t, few)
		own := r.askAsWeb("web", salt, "order", flipped)
		i := r.send(0, "order", 1, deadline, "")
		r.world.RunFor(time.Second)
		if others := r.sent[i].result.Outcome; own != wire.Predicted || others != wire.Predicted {
			t.Errorf("the tenant got %v, and the default one %v", own, others)
		}
	}
}
