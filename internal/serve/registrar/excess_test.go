package registrar

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/virtual"
)

// perKey makes a registrar full at 20,000 keys a second, which are quick to play.
const perKey = 50 * time.Microsecond

// slowCore is a registrar's Env on which frames take time, one after another.
type slowCore struct {
	*virtual.Node
	busyUntil, busy time.Duration
}

func (e *slowCore) Worked() time.Duration { return e.busy - max(e.busyUntil-e.Now(), 0) }

func (e *slowCore) Listen(addr string, accept func(node.Conn) node.Handler) (string, error) {
	return e.Node.Listen(addr, func(c node.Conn) node.Handler { return slowHandler{accept(c), e} })
}

type slowHandler struct {
	node.Handler
	core *slowCore
}

func (h slowHandler) Frame(c node.Conn, kind byte, body []byte) {
	e, body, keys := h.core, bytes.Clone(body), (len(body)-reservationHeader)/reservationBytes
	if kind == kindGiveBack {
		keys = len(body) / keyBytes
	}
	cost := time.Duration(keys) * perKey
	e.busyUntil, e.busy = max(e.busyUntil, e.Now())+cost+1, e.busy+cost
	e.NewTimer(func() { h.Handler.Frame(c, kind, body) }).Set(e.busyUntil)
}

// flood is reservers that offer slow registrars some share of what they can take.
type flood struct {
	*virtual.World
	registrars         []*virtual.Node
	load               float64
	won, refused, late float64
}

func newFlood(t *testing.T, seed uint64) *flood {
	const reservers, within = 8, 66 * ms
	f := &flood{World: virtual.NewWorld(seed)}
	addrs := []string{"r0", "r1", "r2"}
	for _, addr := range addrs {
		f.registrars = append(f.registrars, f.Start(node.Peer{Role: node.Registrar, Name: addr}))
		if _, err := New(&slowCore{Node: f.registrars[len(f.registrars)-1]}, Options{Listen: addr, Fresh: true}); err != nil {
			t.Fatal(err)
		}
	}
	for i := range reservers {
		n, owed := f.Start(node.Peer{Role: node.Dispatcher, Name: fmt.Sprint("d", i)}), 0.0
		hold := new(Hold)
		c := NewReserver(n, addrs, func(asked uint64, v Verdict) {
			switch {
			case v == Won:
				f.won++
			case n.Now()-time.Duration(asked) < ms:
				f.refused++
			default:
				f.late++
			}
		})
		node.Every(n, ms, func() {
			for owed += f.load * float64(ms/perKey) / reservers; owed >= 1; owed-- {
				reserveNow(c, hold, n.Rand().Uint64(), uint64(n.Now()), n.Now()+within)
			}
		})
		f.RunFor(3 * ms)
	}
	f.RunFor(time.Second)
	return f
}

// play returns what became of a load, in shares of what the registrars can take.
func (f *flood) play(load float64, span time.Duration) (won, refused, late float64) {
	f.load, f.won, f.refused, f.late = load, 0, 0, 0
	f.RunFor(span)
	all := float64(span / perKey)
	return f.won / all, f.refused / all, f.late / all
}

func TestRegistrarsServeWhatTheyCanOfAFloodAndTheRestIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	for i, load := range []float64{1.05, 1.3, 2, 4} {
		f := newFlood(t, uint64(i))
		f.play(load, 4*time.Second)
		won, refused, late := f.play(load, 5*time.Second)
		t.Logf("offered %.2f: won %.3f, refused %.3f, late %.3f", load, won, refused, late)
		if won < 0.85 || late > 0.01*load {
			t.Fail()
		}
		f.play(0.8, 2*time.Second)
		if _, refused, late := f.play(0.8, time.Second); refused+late > 0 {
			t.Errorf("2 s after a flood of %v, %.3f are refused and %.3f late", load, refused, late)
		}
	}
}

func TestRegistrarsThatAreNearlyFullRecoverFromAStall(t *testing.T) {
	t.Parallel()
	for _, load := range []float64{0.1, 0.9} {
		f := newFlood(t, 1)
		f.play(load, time.Second)
		for _, r := range f.registrars {
			r.Pause()
			f.At(f.Now()+200*ms, r.Resume)
		}
		if _, refused, _ := f.play(load, 3*time.Second); load < 0.5 && refused > 0 {
			t.Errorf("at a load of %v, %.3f are refused", load, refused)
		}
		if _, refused, late := f.play(load, time.Second); refused+late > 0 {
			t.Errorf("at a load of %v, %.3f are still refused and %.3f late", load, refused, late)
		}
	}
}
