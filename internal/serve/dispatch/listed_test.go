package dispatch_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/machine"
	"larkspur/lab/twotower"
)

// listedRig has ranker/1 in cell a, ranker/2 in cell b with a quarter of the shoppers, and ads/1 in cell b.
type listedRig struct {
	*rig
	byID map[string][]*machine.Machine
	asks []ask
}

// ask is one query, and how it ended: with the version that scored it, or else with its outcome.
type ask struct {
	shopper uint64
	rows    wire.Rows
	got     string
}

func newListedRig(t *testing.T) *listedRig {
	t.Helper()
	r := &listedRig{rig: newCells(t, 1, "a", "b"), byID: map[string][]*machine.Machine{}}
	s, kind := &r.snapshot, *r.snapshot.Catalog.Type("mid")
	s.Models = []config.Model{
		{Name: "ranker", Workload: &s.Workload, Versions: []config.ModelVersion{
			{Version: "1", Tag: "ranker/1", Weight: config.WholeWeight * 3 / 4}, {Version: "2", Tag: "ranker/2", Weight: config.WholeWeight / 4},
		}},
		{Name: "ads", Workload: &s.Workload, Versions: []config.ModelVersion{{Version: "1", Tag: "ads/1", Weight: config.WholeWeight}}},
	}
	s.Membership.Version, s.Catalog.Types = 2, nil
	s.Membership.Layouts = map[string]config.Layout{"ranker/1": {Cells: 1}, "ranker/2": {Slot: 1, Cells: 1}, "ads/1": {Slot: 1, Cells: 1}}
	for _, id := range []string{"ranker/1", "ranker/2", "ads/1", "ads/7"} {
		tagged := kind
		tagged.Name = catalog.Tagged(kind.Name, id)
		s.Catalog.Types = append(s.Catalog.Types, tagged)
		for seat := range 4 {
			name := fmt.Sprint(id, "-", seat)
			spec := machine.Spec{Name: name, Type: kind, Seat: seat, Membership: s.Membership, Runs: catalog.ParseModelID(id)}
			r.byID[id] = append(r.byID[id], machine.New(r.start(node.Worker, name), spec))
		}
	}
	r.publish()
	r.client = r.start(node.Client, "client")
	r.router = route.New(r.client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: r.ended})
	r.world.RunFor(2 * time.Second)
	return r
}

func (r *listedRig) ended(res *route.Result) {
	a := &r.asks[res.Handle]
	a.got = res.Outcome.String()
	if res.Outcome == wire.Predicted {
		a.got = res.Model.String()
		if !bytes.Equal(res.Body, twotower.AppendAs(res.Model, nil, &a.rows)) {
			r.t.Errorf("query %d has scores that %v didn't give", res.Handle, res.Model)
		}
	}
}

// stream sends n queries over a second, from 400 shoppers in turn, and returns where they start in asks.
func (r *listedRig) stream(n int, model, version, to string) int {
	first := len(r.asks)
	for i := range n {
		q, err := route.Pack(fmt.Sprint("q", first+i), uint64(i%400), slices.Repeat([]uint64{7}, 200), nil, deadline)
		must(r.t, err)
		q.Handle, q.To, q.ModelVersion = uint64(first+i), to, wire.Target(model, version)
		r.asks = append(r.asks, ask{shopper: q.Rows.Shopper, rows: q.Rows})
		r.client.NewTimer(func() {
			q.Due = r.client.Now()
			r.router.Send(&q)
		}).Set(r.client.Now() + time.Duration(i)*time.Second/time.Duration(n))
	}
	return first
}

// outcomes sends 400 queries, and returns how they ended, by shopper.
func (r *listedRig) outcomes(model, version, to string) (got []string) {
	first := r.stream(400, model, version, to)
	r.world.RunFor(1200 * time.Millisecond)
	for _, a := range r.asks[first:] {
		got = append(got, a.got)
	}
	return got
}

func countOf(list []string, s string) int {
	return len(slices.DeleteFunc(slices.Clone(list), func(other string) bool { return other != s }))
}

func TestAShopperStaysWithOneVersionWhicheverCellItReaches(t *testing.T) {
	t.Parallel()
	r := newListedRig(t)
	first := r.outcomes("", "", "")
	if old, canary := countOf(first, "ranker/1"), countOf(first, "ranker/2"); old+canary != 400 || canary < 75 || canary > 125 {
		t.Fatalf("at weights of 3 to 1, the versions scored %d and %d of 400", old, canary)
	}
	for _, to := range []string{"", "a", "b"} {
		if !slices.Equal(r.outcomes("ranker", "", to), first) {
			t.Errorf("sent to %q, some shoppers got another version", to)
		}
	}
	versions := r.snapshot.Models[0].Versions
	versions[0].Weight, versions[1].Weight = config.WholeWeight/2, config.WholeWeight/2
	r.publish()
	r.world.RunFor(100 * time.Millisecond)
	later := r.outcomes("", "", "")
	for shopper := range later {
		if first[shopper] == "ranker/2" && later[shopper] != "ranker/2" {
			t.Errorf("shopper %d went back to the old version as the new one gained weight", shopper)
		}
	}
	if n := countOf(later, "ranker/2"); n < 170 || n > 230 {
		t.Errorf("half of the weight brought %d of 400 shoppers", n)
	}
}

func TestAQueryGetsOnlyTheModelAndTheVersionThatItNames(t *testing.T) {
	t.Parallel()
	r := newListedRig(t)
	expect := func(model, version, to, want string) {
		t.Helper()
		if got := r.outcomes(model, version, to); countOf(got, want) != len(got) {
			t.Errorf("%s/%s through %q got %v, and not only %s", model, version, to, slices.Compact(got), want)
		}
	}
	expect("ads", "", "", "ads/1")
	expect("ads", "1", "a", "ads/1")
	expect("", "2", "", "ranker/2")
	expect("ranker", "1", "b", "ranker/1")
	expect("ads", "7", "", "invalid")
	expect("search", "", "", "invalid")
	if at := r.byID["ads/7"][0].Dispatcher(); at != "" {
		t.Errorf("%s took a worker of a version that isn't listed", at)
	}
	for seat := range 4 {
		r.nodes[fmt.Sprint("ranker/2-", seat)].Kill()
	}
	r.world.RunFor(100 * time.Millisecond)
	expect("ranker", "", "", "ranker/1")
	expect("ranker", "", "b", "ranker/1")
	expect("ranker", "2", "", "overloaded")
}

func TestAFloodOfOneModelLeavesAnotherInItsCellAlone(t *testing.T) {
	t.Parallel()
	r := newListedRig(t)
	flood := r.stream(20_000, "ads", "", "")
	if got := r.outcomes("ranker", "2", ""); countOf(got, "ranker/2") != len(got) {
		t.Errorf("beside the flood, queries got %v", slices.Compact(got))
	}
	if refused := r.asks[flood+15_000 : flood+16_000]; !slices.ContainsFunc(refused, func(a ask) bool { return a.got == "overloaded" }) {
		t.Error("the flood was too small to be refused")
	}
}

func TestAVersionMovesToAnotherCellWithoutAMiss(t *testing.T) {
	t.Parallel()
	r := newListedRig(t)
	r.nodes["controller"].NewTimer(func() {
		r.snapshot.Membership.Version++
		r.snapshot.Membership.Layouts["ads/1"] = config.Layout{Cells: 1}
		r.publish()
	}).Set(r.nodes["controller"].Now() + 100*time.Millisecond)
	for range 3 {
		if got := r.outcomes("ads", "", ""); countOf(got, "ads/1") != len(got) {
			t.Errorf("queries got %v", slices.Compact(got))
		}
	}
	if at := r.byID["ads/1"][3].Dispatcher(); at != "a" {
		t.Errorf("the machines are at %q", at)
	}
}

func TestACellThatIsAConfigurationBehindScoresWhatItIsSent(t *testing.T) {
	t.Parallel()
	r := newListedRig(t)
	versions := r.snapshot.Models[0].Versions
	versions[0].Weight, versions[1].Weight = config.WholeWeight/4, config.WholeWeight*3/4
	r.snapshot.Version++
	r.nodes["controller"].Post(func() { uplink.SendSnapshot(r.links["a"], &r.snapshot) })
	r.world.RunFor(100 * time.Millisecond)
	for _, to := range []string{"", "a", "b"} {
		got := r.outcomes("", "", to)
		if old, next := countOf(got, "ranker/1"), countOf(got, "ranker/2"); old+next != 400 || (to != "b" && next < 275) {
			t.Errorf("through %q, the versions scored %d and %d of 400", to, old, next)
		}
	}
}
