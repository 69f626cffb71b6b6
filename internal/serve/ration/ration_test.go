package ration_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ration"
	"larkspur/lab/known"
)

const ms = time.Millisecond

// flood is some clients, and a server that admits capacity queries a second for target 1, and any number for the others.
// A ration reaches its client lag after it is sent.
type flood struct {
	t        *testing.T
	rand     *rand.Rand
	of       wire.Shortage
	capacity float64
	lag      time.Duration

	now     time.Duration
	owed    float64 // queries that the server has yet to do
	issuer  ration.Issuer
	clients []*client
}

type client struct {
	node.Conn
	*flood
	holder ration.Holder
	card   ration.Card
	mail   []letter
	work   float64 // of each query
	counts
}

type letter struct {
	at   time.Duration
	body []byte
}

type counts struct{ admitted, refused, kept, told float64 }

func (c *client) Reserve(_ byte, size int, _ time.Duration) []byte {
	c.told++
	c.mail = append(c.mail, letter{c.now + c.lag, make([]byte, size)})
	return c.mail[len(c.mail)-1].body
}

func newFlood(t *testing.T, seed uint64, clients int) *flood {
	f := &flood{t: t, rand: rand.New(rand.NewPCG(seed, 0)), now: time.Hour, of: wire.ShortOfCPU + wire.Shortage(seed%2)}
	f.capacity, f.lag = 10_000+90_000*f.rand.Float64(), time.Duration(1+f.rand.IntN(4))*ms
	for range clients {
		f.clients = append(f.clients, &client{flood: f, work: 1})
	}
	return f
}

// play offers that multiple of the capacity, of which client i sends a part in proportion to 1/(i+1).
func (f *flood) play(span time.Duration, load float64, target uint64) (sum counts) {
	var weights float64
	for i, c := range f.clients {
		c.counts, weights = counts{}, weights+1/float64(i+1)
	}
	for end := f.now + span; f.now < end; {
		gap := f.rand.ExpFloat64() / (load * f.capacity)
		f.now, f.owed = f.now+time.Duration(gap*float64(time.Second)), max(0, f.owed-gap*f.capacity)
		i, draw := 0, f.rand.Float64()*weights
		for ; i < len(f.clients)-1 && draw > 1/float64(i+1); i++ {
			draw -= 1 / float64(i+1)
		}
		f.clients[i].send(target)
		f.issuer.Review(f.now)
	}
	for _, c := range f.clients {
		sum = counts{sum.admitted + c.admitted, sum.refused + c.refused, sum.kept + c.kept, sum.told + c.told}
	}
	return sum
}

func (c *client) send(target uint64) {
	for ; len(c.mail) > 0 && c.mail[0].at <= c.now; c.mail = c.mail[1:] {
		if err := c.card.Hear(c.now, c.mail[0].body); err != nil {
			c.t.Fatal(err)
		}
	}
	q := wire.Query{ModelVersion: target, Rows: wire.Rows{Count: 1, IDs: make([]byte, 4)}}
	c.card.Apply(c.now, &q)
	scope := ration.Scope{Of: c.of}
	if c.of == wire.ShortOfMachines {
		scope.Target = target
	}
	c.issuer.Arrive(scope, c.work, q.KeptBack, &c.holder, c)
	switch {
	case q.KeptBack != wire.NoShortage:
		if q.Rows.PayloadBytes() > 0 || q.Rows.Count != 1 || q.KeptBack != c.of {
			c.t.Fatalf("kept back as %+v", q)
		}
		c.kept++
	case target != 1:
		c.admitted++
	case c.owed > c.capacity*0.008 && c.work == 1: // the fair queue spares a light sender
		c.refused++
		c.issuer.Refused(c.now, scope, c.work, true)
	default:
		c.admitted, c.owed = c.admitted+1, c.owed+c.work
	}
}

func TestAFloodIsKeptBackAndTheServerStaysFull(t *testing.T) {
	for seed := range uint64(12) {
		f := newFlood(t, seed, 1+int(seed*seed)%32)
		load := 1.5 + 3.5*f.rand.Float64()
		f.play(300*ms, load, 1)
		got := f.play(time.Second, load, 1)
		if got.admitted < 0.98*f.capacity || got.refused > 0.2*f.capacity {
			t.Errorf("seed %d, %.1f times %.0f a second from %d clients: %+v", seed, load, f.capacity, len(f.clients), got)
		}
		// Promise 2 allows the misses of 100 ms in the 10 s that follow.
		if after := f.play(time.Second, 0.95, 1); after.kept+after.refused > 0.04*f.capacity {
			t.Errorf("seed %d, after the flood: %+v of %.0f", seed, after, f.capacity)
		}
		if later := f.play(200*ms, 0.9, 1); later.kept > 0 {
			t.Errorf("seed %d, a second after the flood: %+v", seed, later)
		}
	}
}

func TestARationBeginsNearItsLevel(t *testing.T) {
	for seed := range uint64(12) {
		f := newFlood(t, seed, 32)
		f.capacity = 40_000
		f.play(40*ms, 5, 1)
		got, room := f.play(60*ms, 5, 1), 0.06*f.capacity
		if got.admitted < 0.95*room || got.refused > 0.5*room {
			t.Errorf("seed %d: %+v, with room for %.0f", seed, got, room)
		}
	}
}

// Each telling is a write, which costs the server more than the rows that it saves from a light client.
func TestHundredsOfClientsAreSeldomTold(t *testing.T) {
	f := newFlood(t, 0, 500)
	f.capacity = 20_000
	if got := f.play(time.Second, 1.5, 1); got.kept < 0.2*f.capacity || got.told > 0.1*f.capacity {
		t.Errorf("%+v", got)
	}
}

func TestNoClientIsStarved(t *testing.T) {
	f := newFlood(t, 1, 8)
	f.play(3*time.Second, 5, 1)
	f.play(time.Second, 5, 1)
	for i, c := range f.clients {
		if c.admitted < 0.5*f.capacity/8 {
			t.Errorf("client %d had %.0f of %.0f", i, c.admitted, f.capacity)
		}
	}
}

func TestARationOfOneModelsMachinesKeepsBackNoOtherModel(t *testing.T) {
	f := newFlood(t, 1, 2)
	if got := f.play(200*ms, 3, 1); got.kept == 0 {
		t.Fatalf("the flood had %+v", got)
	}
	if got := f.play(20*ms, 3, 2); got.kept > 0 {
		t.Errorf("the other model had %+v", got)
	}
}

func TestABurstBeginsNoRation(t *testing.T) {
	f := newFlood(t, 0, 4)
	if got := f.play(5*ms, 8, 1); got.refused == 0 {
		t.Fatalf("the burst had %+v", got)
	}
	if got := f.play(300*ms, 0.9, 1); got.kept > 0 {
		t.Errorf("after the burst: %+v", got)
	}
}

func TestARationThatIsNotRenewedLapses(t *testing.T) {
	f := newFlood(t, 0, 1)
	f.play(200*ms, 3, 1)
	f.clients[0].mail, f.lag = nil, time.Hour
	f.play(wire.RationLasts, 3, 1)
	if got := f.play(50*ms, 3, 1); got.kept > 0 {
		t.Errorf("%+v", got)
	}
}

func TestManySmallQueriesAreNotKeptBackForAFloodOfLargeOnes(t *testing.T) {
	for seed := range uint64(20) {
		f := newFlood(t, seed, 2)
		light := f.clients[0] // which sends twice as many queries as the other, and a tenth of the capacity
		light.work = 0.02
		f.play(time.Second, 8, 1)
		f.play(time.Second, 8, 1)
		if heavy := f.clients[1]; light.kept > 0 || heavy.kept < heavy.refused {
			t.Errorf("seed %d: the light client had %+v, and the heavy one %+v", seed, light.counts, heavy.counts)
		}
	}
}

// playBursts has the first client send 200 queries at once, every 50 ms.
func (f *flood) playBursts(span time.Duration) counts {
	c := f.clients[0]
	c.counts = counts{}
	for end := f.now + span; f.now < end; {
		for range 200 {
			c.send(1)
		}
		for range 50 {
			f.now, f.owed = f.now+ms, max(0, f.owed-ms.Seconds()*f.capacity)
			f.issuer.Review(f.now)
		}
	}
	return c.counts
}

func TestKnownIssueABurstyClientsRationEndsWithAStall(t *testing.T) {
	known.Issue(t, "a card allows only small bursts, and a ration rises slowly while few queries come with their rows")
	f := newFlood(t, 0, 1)
	f.capacity = 500
	f.playBursts(800 * ms)
	f.capacity = 50_000
	f.playBursts(300 * ms)
	if got := f.playBursts(500 * ms); got.kept > 0 {
		t.Errorf("at 8%% of the capacity, 0.3 s after the stalls: %+v", got)
	}
}
