package client_test

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.uber.org/goleak"

	"larkspur/client"
	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/lab/calm"
	"larkspur/lab/tiny"
	"larkspur/lab/twotower"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m, goleak.IgnoreCurrent()) }

// patient is a deadline that outlasts any stall of the host.
const patient = 30 * time.Second

func dial(t testing.TB, c *tiny.Cluster, config client.Config) *client.Client {
	t.Helper()
	config.Addrs, config.Deadline = []string{c.Dispatchers[0].Addr}, patient
	conn, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	return conn
}

func checkScores(t *testing.T, q client.Query, r client.Result, err error) {
	t.Helper()
	if err != nil || len(r.Scores) != len(q.Products) || r.ID == "" || r.Version != 1 {
		t.Errorf("got %+v, %v", r, err)
		return
	}
	for i, p := range q.Products {
		if width := len(q.Features) / len(q.Products); width > 0 {
			row, _ := binary.Append(nil, binary.LittleEndian, q.Features[i*width:][:width])
			p ^= xxhash.Sum64(row)
		}
		if want := twotower.Score(q.Shopper, p); r.Scores[i] != want {
			t.Errorf("product %d scored %v, want %v", p, r.Scores[i], want)
		}
	}
}

func TestScoresFromManyGoroutines(t *testing.T) {
	conn := dial(t, tiny.Start(t, tiny.Options{}), client.Config{})
	var wg sync.WaitGroup
	var used sync.Map
	for shopper := range uint64(16) {
		wg.Go(func() {
			for i := range uint64(20) {
				q := client.Query{Shopper: shopper, Products: []uint64{i, 7, math.MaxUint32 + i%2}}
				r, err := conn.Score(t.Context(), q)
				checkScores(t, q, r, err)
				used.Store(r.Dispatcher, true)
			}
		})
	}
	wg.Wait()
	if _, ok := used.Load("dispatcher-1"); !ok {
		t.Error("the dispatcher that wasn't a seed got nothing")
	}
}

func TestErrors(t *testing.T) {
	cluster := tiny.Start(t, tiny.Options{BatchTime: 50 * time.Millisecond, Features: 2})
	conn, other := dial(t, cluster, client.Config{}), dial(t, cluster, client.Config{})
	good := client.Query{Products: []uint64{1}, Features: []float32{1, 2}}
	good.ID = "used"
	first := calm.Begin()
	r, err := other.Score(t.Context(), good)
	if errors.Is(err, client.ErrUnavailable) && first.Excuses(t) {
		calm.SkipRest(t)
	}
	checkScores(t, good, r, err)
	for _, c := range []struct {
		q    client.Query
		want error
		text string
	}{
		{good, client.ErrDuplicate, `"` + good.ID + `"`},
		{client.Query{}, client.ErrInvalid, "has 0"},
		{client.Query{Products: make([]uint64, 10_001)}, client.ErrInvalid, "has 10001"},
		{client.Query{Products: []uint64{1, 2}, Features: []float32{1}}, client.ErrInvalid, "evenly"},
		{client.Query{Products: []uint64{1}, Features: make([]float32, 1<<16+2)}, client.ErrInvalid, "have 65538"},
		{client.Query{Products: []uint64{1}}, client.ErrInvalid, "needs 2 features"},
		{client.Query{Products: []uint64{1}, Deadline: -time.Second}, client.ErrInvalid, "deadline"},
		{client.Query{Products: []uint64{1}, ID: strings.Repeat("x", 257)}, client.ErrInvalid, "has 257"},
	} {
		query := calm.Begin()
		_, err := conn.Score(t.Context(), c.q)
		if errors.Is(err, client.ErrUnavailable) && query.Excuses(t) {
			continue
		}
		if !errors.Is(err, c.want) || !strings.Contains(err.Error(), c.text) {
			t.Errorf("got %v, want %v with %q", err, c.want, c.text)
		}
	}
}

func TestCloseWaitsForOpenQueries(t *testing.T) {
	cluster := tiny.Start(t, tiny.Options{BatchTime: 300 * time.Millisecond})
	conn := dial(t, cluster, client.Config{MaxOpen: 2})
	var thaws []func() // so that no query ends before the last has been refused
	for _, d := range cluster.Dispatchers {
		thaws = append(thaws, d.Freeze(t))
	}
	q, ended := client.Query{Products: []uint64{1}}, 0
	if err := conn.Go(t.Context(), q, func(r client.Result, err error) { checkScores(t, q, r, err); ended++ }); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(20*time.Millisecond, cancel)
	if _, err := conn.Score(ctx, q); !errors.Is(err, context.Canceled) {
		t.Errorf("cancelled: got %v", err)
	}
	if _, err := conn.Score(t.Context(), q); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("past MaxOpen: got %v", err)
	}
	for _, thaw := range thaws {
		thaw()
	}
	conn.Close()
	if _, err := conn.Score(t.Context(), q); ended != 1 || !errors.Is(err, client.ErrClosed) {
		t.Errorf("after Close: %d ended, and got %v", ended, err)
	}
}

func TestFrozenDispatchersGiveALocalRefusalOnlyToAGeneratedID(t *testing.T) {
	cluster := tiny.Start(t, tiny.Options{})
	conn := dial(t, cluster, client.Config{})
	for _, d := range cluster.Dispatchers {
		d.Freeze(t)
	}
	q := client.Query{ID: "lost", Products: []uint64{1}, Deadline: 50 * time.Millisecond}
	ends := func(want error) (id string) {
		t.Helper()
		_, err := conn.Score(t.Context(), q)
		e, ok := errors.AsType[*client.Error](err)
		if !ok || !errors.Is(e, want) || !e.Local {
			t.Fatalf("ID %q: got %#v, want %v", q.ID, err, want)
		}
		return e.ID
	}
	ends(client.ErrUnavailable) // another client may have had a response for it
	q.ID = ""
	q.ID = ends(client.ErrDeadlineExceeded)
	ends(client.ErrDuplicate)
}

func TestOffLoopbackNeedsTheToken(t *testing.T) {
	dir := t.TempDir()
	if err := auth.Generate(dir); err != nil {
		t.Fatal(err)
	}
	ca, _ := os.ReadFile(filepath.Join(dir, auth.CAFile))
	token, _ := os.ReadFile(filepath.Join(dir, auth.TokenFile(node.Client)))
	cluster := tiny.Start(t, tiny.Options{Credentials: dir})
	q := client.Query{Products: []uint64{1}}
	r, err := dial(t, cluster, client.Config{CA: ca, Token: string(token)}).Score(t.Context(), q)
	checkScores(t, q, r, err)

	dialing := calm.Begin()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = client.Dial(ctx, client.Config{Addrs: []string{cluster.Dispatchers[0].Addr}, CA: ca, Token: "wrong"})
	if err == nil || !strings.Contains(err.Error(), "token") && dialing.Judges(t, "a handshake within a second", time.Second/2) {
		t.Errorf("with a wrong token: got %v", err)
	}
}
