package oipbackend_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

// keepsName expects ordinary queries, which need several batches, to be answered as version 7 for that many seconds.
func (p peers) keepsName(seconds int) {
	p.Helper()
	for range seconds {
		r, err := p.client.Score(p.Context(), ranking(features(1, 900)))
		if err != nil || r.ModelVersion != "7" {
			p.Fatalf("an ordinary query got version %q and the error %v", r.ModelVersion, err)
		}
		time.Sleep(time.Second)
	}
}

// hookReal has a server call do before it scores real rows. It answers with status 503 if that returns true.
func hookReal(s script, do func(rows int) (refuses bool)) script {
	s.before = func(w http.ResponseWriter, _ *http.Request, inputs []oip.Tensor) bool {
		refuses := len(inputs) > 0 && slices.Contains(firsts(inputs), realValue) && do(len(firsts(inputs)))
		if refuses {
			http.Error(w, "busy", http.StatusServiceUnavailable)
		}
		return refuses
	}
	return s
}

func TestOneQueryThatMachinesScoreDifferentlyConvictsNoPool(t *testing.T) {
	for _, isFirst := range []bool{true, false} {
		eachInVirtualTime(t, func(t *testing.T) {
			p := newPeers(t, "?per_row=*", refreshed(1), refreshed(1), refreshed(2), refreshed(2))
			if !isFirst {
				p.keepsName(3)
				time.Sleep(excused)
			}
			p.askReal()
			time.Sleep(2 * time.Second)
			p.keepsName(20)
		})
	}
}

func TestADisputeEndsWithItsCause(t *testing.T) {
	for _, settings := range []string{"", "?per_row=*"} {
		eachInVirtualTime(t, func(t *testing.T) {
			p := newPeers(t, settings, refreshed(1), refreshed(1), refreshed(1), refreshed(1))
			p.keepsApart()
			for _, s := range p.servers[1:] {
				s.Store(new(refreshed(2)))
			}
			if unknown := p.keepsApart(); unknown < 25 {
				t.Fatalf("%q: %d of 30 queries were answered under no name", settings, unknown)
			}
			for _, s := range p.servers[1:] {
				s.Store(new(refreshed(1)))
			}
			time.Sleep(2 * excused) // with no query, as when all are too large to go whole
			if unknown := p.keepsApart(); unknown > 0 {
				t.Errorf("%q: with the weights put back, %d answers named no version", settings, unknown)
			}
			if settings != "" && p.askOnce() < 2 {
				t.Error("queries still go whole")
			}
		})
	}
}

func TestAnswersThatChangeDuringADisputeKeepNoMachineOutOfThePool(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		p := newPeers(t, "?per_row=*", refreshed(1), refreshed(2))
		for range 4 {
			p.askReal()
			time.Sleep(time.Second)
		}
		for _, s := range p.servers {
			s.Store(new(unnamed(3)))
		}
		for range 4 * excused / time.Second {
			p.askReal()
			time.Sleep(time.Second)
		}
		if version, scores := p.askReal(); version != wire.UnknownVersion || !slices.Equal(scores, []float32{3 * realValue}) {
			t.Errorf("got version %q and the scores %v", version, scores)
		}
	})
}

// askOnce returns how many servers got more than an example's rows of one query.
func (p peers) askOnce() (servers int) {
	got := make([]atomic.Bool, len(p.servers))
	for i, s := range p.servers {
		s.Store(new(hookReal(*s.Load(), func(rows int) bool { got[i].CompareAndSwap(false, rows > 16); return false })))
	}
	p.askReal()
	for i := range got {
		if got[i].Load() {
			servers++
		}
	}
	return servers
}

func TestALargeQueryIsScoredOnlyOnce(t *testing.T) {
	for _, asTensors := range []bool{true, false} {
		eachInVirtualTime(t, func(t *testing.T) {
			const rows = 500
			curve := catalog.Curve{{Products: 1, Time: 8 * time.Millisecond}, {Products: 1000, Time: 620 * time.Millisecond}}
			f := &front{T: t, cluster: tiny.Start(t, tiny.Options{Features: 2, RealModel: true, Deadline: patience, ServerCurve: curve})}
			var large atomic.Int64
			for range 4 {
				f.cluster.AddServerAs(serve(t, hookReal(refreshed(1), func(n int) bool { large.Add(int64(n / rows)); return false })).url, "7")
			}
			time.Sleep(excused)
			f.client = dial(t, f.cluster.Dispatchers[0].Addr, patience)
			input := client.NewTensor("features", slices.Repeat([]float32{realValue, 0}, rows), rows, 2)
			var err error
			if asTensors {
				_, err = f.own(input)
			} else {
				_, err = f.rank(input)
			}
			time.Sleep(time.Second)
			if err != nil || large.Load() != 1 {
				t.Errorf("it was scored %d times, and got the error %v", large.Load(), err)
			}
		})
	}
}

func TestNoComparisonWaitsForADispatcherThatIsAway(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		live := forRealValues(func() float32 { return float32(time.Now().UnixMilli() / 100 % 1000) })
		p := newPeers(t, "?per_row=*", live, live, live, live)
		p.askReal()
		p.cluster.Dispatchers[1].Freeze(t)
		for i := range 30 {
			began := time.Now()
			version, _ := p.askReal()
			if took := time.Since(began); i >= 10 && (version != "7" || took > 200*time.Millisecond) {
				t.Fatalf("after %d s an answer of version %q took %v", i, version, took)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestOneOddServerAmongNewOnesLosesTheNameAlone(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		p := newPeers(t, "?per_row=*", namedSeven(1), namedSeven(1), namedSeven(1), namedSeven(2))
		if unknown := p.keepsApart(); unknown > 15 {
			t.Errorf("%d of 30 answers named no version", unknown)
		}
	})
}

// askAtOnce sends enough small queries to reach every machine, and expects other weights under no name.
func (p peers) askAtOnce() {
	together(12, func(int) {
		r, _ := p.client.Score(p.Context(), ranking(client.NewTensor("features", slices.Repeat([]float32{realValue, 0}, 150), 150, 2)))
		if r.ModelVersion != wire.UnknownVersion && slices.ContainsFunc(r.Scores, func(s float32) bool { return s != realValue }) {
			p.Errorf("an answer of version %s has the score %v", r.ModelVersion, slices.Max(r.Scores))
		}
	})
}

func TestAComparisonThatWasCutShortClearsNobody(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		p := newPeers(t, "", namedSeven(1), namedSeven(1))
		p.keepsApart()
		var calls atomic.Int64
		p.cluster.AddServerAs(serve(t, hookReal(namedSeven(2), func(int) bool { return calls.Add(1) == 6 })).url, "")
		time.Sleep(excused)
		for i := range 40 {
			p.client = dial(t, p.cluster.Dispatchers[i%2].Addr, patience)
			p.askAtOnce()
			time.Sleep(time.Second)
		}
		if calls.Load() < 6 {
			t.Errorf("the new server had only %d calls", calls.Load())
		}
	})
}

func TestASuspectsAnswersDoNotCountWhileItsVerdictIsLate(t *testing.T) {
	for _, settings := range []string{"", "?per_row=*"} {
		eachInVirtualTime(t, func(t *testing.T) {
			slow := func(weight float32) script {
				return hookReal(namedSeven(weight), func(int) bool { time.Sleep(20 * time.Millisecond); return false })
			}
			p := newPeers(t, settings, slow(1), slow(1))
			p.keepsApart()
			p.cluster.AddServerAs(serve(t, slow(2)).url+settings, "")
			time.Sleep(excused)
			for i := range 10 {
				p.client = dial(t, p.cluster.Dispatchers[i%2].Addr, 500*time.Millisecond)
				p.askAtOnce()
				time.Sleep(time.Second)
			}
		})
	}
}

func TestAReloadOfASlowModelTakesTheNameAwayWithinSeconds(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		slow := func(weight float32) script {
			return hookReal(refreshed(weight), func(int) bool { time.Sleep(100 * time.Millisecond); return false })
		}
		p := newPeers(t, "", slow(1), slow(1))
		p.askReal()
		p.servers[0].Store(new(slow(2)))
		for i := range 30 {
			p.client = dial(t, p.cluster.Dispatchers[i%2].Addr, 900*time.Millisecond)
			if version, scores := p.askReal(); i > 12 && version == "7" && !slices.Equal(scores, []float32{realValue}) {
				t.Fatalf("after %d queries, an answer of version 7 has the scores %v", i, scores)
			}
			time.Sleep(time.Second / 2)
		}
	})
}

func TestAServerThatHasJustLeftItsVersionConvictsNoNewcomer(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		p := newPeers(t, "", namedSeven(1))
		p.keepsApart()
		next := namedSeven(2)
		next.version = "8"
		p.cluster.AddServerAs(serve(t, hookReal(namedSeven(1), func(int) bool { p.servers[0].Store(&next); return false })).url, "")
		time.Sleep(excused)
		if unknown := p.keepsApart(); unknown > 0 || p.servers[0].Load() != &next {
			t.Errorf("%d answers named no version, or the newcomer had no query", unknown)
		}
	})
}

func TestKnownIssueANewServerWhosePeersAreBusyGivesNoOtherScores(t *testing.T) {
	known.Issue(t, "with no peer's reply in time, its server's word stands")
	inVirtualTime(t, func(t *testing.T) {
		p := newPeers(t, "", namedSeven(1))
		p.keepsApart()
		p.servers[0].Store(new(hookReal(namedSeven(1), func(int) bool { time.Sleep(time.Second); return false })))
		p.cluster.AddServerAs(serve(t, namedSeven(2)).url, "")
		time.Sleep(excused)
		p.keepsApart()
	})
}

func TestKnownIssueANamedServerThatReloadsAHiddenSettingLosesTheName(t *testing.T) {
	known.Issue(t, "a server that names its version is compared only when a machine joins")
	inVirtualTime(t, func(t *testing.T) {
		p := newPeers(t, "", namedSeven(1), namedSeven(1))
		p.keepsApart()
		p.servers[0].Store(new(namedSeven(2)))
		p.keepsApart()
	})
}

// reloadOneByOne expects the old name on no answer of the new weights.
func (p peers) reloadOneByOne() {
	for _, s := range p.servers {
		s.Store(new(refreshed(2)))
		p.keepsApart()
	}
	time.Sleep(2 * excused)
	p.keepsApart()
}

func TestARollingReloadNeverGetsTheOldNameBack(t *testing.T) {
	for _, settings := range []string{"", "?per_row=*"} {
		eachInVirtualTime(t, func(t *testing.T) {
			p := newPeers(t, settings, refreshed(1), refreshed(1), refreshed(1))
			p.keepsApart()
			p.reloadOneByOne()
		})
	}
}

func TestKnownIssueARollingReloadBeforeAnyAgreementNeverGetsTheOldNameBack(t *testing.T) {
	known.Issue(t, "a dispute ends once the machines agree, and nothing shows on which side's weights")
	inVirtualTime(t, func(t *testing.T) { newPeers(t, "", refreshed(1), refreshed(1)).reloadOneByOne() })
}

func TestKnownIssueLiveDataThatFirstChangesDuringADisputeCostsNoName(t *testing.T) {
	known.Issue(t, "until data has changed once outside a dispute, a change looks like the end of a rolling reload")
	inVirtualTime(t, func(t *testing.T) {
		p := newPeers(t, "?per_row=*", refreshed(1), refreshed(1))
		for _, weights := range [][2]float32{{1, 1}, {1, 2}, {3, 3}} {
			for i, s := range p.servers {
				s.Store(new(refreshed(weights[i])))
			}
			for range 3 * excused / time.Second {
				p.askReal()
				time.Sleep(time.Second)
			}
		}
		p.keepsName(1)
	})
}
