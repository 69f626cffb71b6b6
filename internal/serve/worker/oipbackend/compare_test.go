package oipbackend_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/lab/tiny"
)

// eachInVirtualTime is for one of a test's cases.
func eachInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Run("", func(t *testing.T) { inVirtualTime(t, test) })
}

// realValue is a first feature that callers send, and that no trial or probe does.
const realValue = 1234

// forRealValues is a server that names no version, and gives such a row what score returns.
func forRealValues(score func() float32) script {
	s := unnamed(1)
	s.model = func(inputs []oip.Tensor) []oip.Tensor {
		values := firsts(inputs)
		for i, scored := 0, score(); i < len(values); i++ {
			if values[i] == realValue {
				values[i] = scored
			}
		}
		return scoresOf(values)
	}
	return s
}

func refreshed(weight float32) script {
	return forRealValues(func() float32 { return weight * realValue })
}

func namedSeven(weight float32) script {
	s := refreshed(weight)
	s.version = "7"
	return s
}

// peers is machines of version 7 in two cells.
type peers struct {
	*front
	servers []*scripted
}

func newPeers(t *testing.T, settings string, scripts ...script) peers {
	p := peers{front: &front{T: t, cluster: tiny.Start(t, tiny.Options{Features: 2, RealModel: true, Deadline: patience})}}
	for i, s := range scripts {
		p.servers = append(p.servers, serve(t, s))
		p.cluster.AddServerAs(p.servers[i].url+settings, "7")
	}
	time.Sleep(excused)
	p.client = dial(t, p.cluster.Dispatchers[0].Addr, patience)
	return p
}

// askReal returns the version and the different scores of an answer for equal real rows, which need several batches.
func (f *front) askReal() (version string, scores []float32) {
	r, _ := f.client.Score(f.Context(), ranking(client.NewTensor("features", slices.Repeat([]float32{realValue, 0}, 900), 900, 2)))
	return r.ModelVersion, slices.Compact(slices.Sorted(slices.Values(r.Scores)))
}

// keepsApart asks in each cell, and expects no answer to mix weights, or to have others than the first under the version's name.
func (p peers) keepsApart() (unknown int) {
	p.Helper()
	for _, d := range p.cluster.Dispatchers {
		p.client = dial(p.T, d.Addr, patience)
		for range 15 {
			version, scores := p.askReal()
			if len(scores) > 1 || (version == "7" && !slices.Equal(scores, []float32{realValue})) {
				p.Fatalf("an answer of version %s has the scores %v, for products that all had %d", version, scores, realValue)
			}
			if version == wire.UnknownVersion {
				unknown++
			}
			time.Sleep(time.Second)
		}
	}
	return unknown
}

func TestTwoSetsOfWeightsDoNotAnswerUnderOneName(t *testing.T) {
	for _, settings := range []string{"", "?per_row=*"} {
		for _, scripts := range [][]script{{unnamed(1), unnamed(2)}, {refreshed(1), refreshed(2)}, {refreshed(1), refreshed(1), refreshed(2), refreshed(2)}} {
			eachInVirtualTime(t, func(t *testing.T) {
				if unknown := newPeers(t, settings, scripts...).keepsApart(); unknown < 25 {
					t.Errorf("%q: %d of 30 queries were answered under no name", settings, unknown)
				}
			})
		}
	}
}

func TestAReloadThatAFixedRequestDoesNotShowTakesTheNameAway(t *testing.T) {
	for _, settings := range []string{"", "?per_row=*"} {
		eachInVirtualTime(t, func(t *testing.T) {
			p := newPeers(t, settings, refreshed(1), refreshed(1), refreshed(1), refreshed(1))
			if unknown := p.keepsApart(); unknown > 0 {
				t.Errorf("%q: with equal weights, %d answers named no version", settings, unknown)
			}
			for _, s := range p.servers[:3] {
				s.Store(new(refreshed(2)))
			}
			if unknown := p.keepsApart(); unknown < 25 {
				t.Errorf("%q: %d of 30 queries were answered under no name", settings, unknown)
			}
		})
	}
}

func TestAReloadThatOnlyLaterRowsShowIsFoundWithinSeconds(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		p := newPeers(t, "?per_row=*", refreshed(1), refreshed(1))
		p.await(features(1, 1))
		p.servers[0].Store(new(refreshed(2)))
		for range 7 {
			p.askReal()
			time.Sleep(time.Second)
		}
		p.keepsApart()
	})
}

func TestNoiseLiveDataAndRoundingTakeNoNameAway(t *testing.T) {
	for name, score := range map[string]func(machine int) float32{
		"noise":     func(int) float32 { return rand.Float32() },
		"a coin":    func(int) float32 { return float32(rand.IntN(2)) },
		"live data": func(int) float32 { return float32(time.Now().UnixMilli() / 700 % 5) },
		"fast data": func(int) float32 { return float32(time.Now().UnixMilli() / 7 % 2) },
		"rounding":  func(machine int) float32 { return 1 + 0.002*float32(machine) },
	} {
		eachInVirtualTime(t, func(t *testing.T) {
			var scripts []script
			for machine := range 4 {
				scripts = append(scripts, forRealValues(func() float32 { return score(machine) }))
			}
			p := newPeers(t, "?per_row=*", scripts...)
			for range 60 {
				if version, _ := p.askReal(); version != "7" {
					t.Fatalf("with %s, an answer names %q", name, version)
				}
				time.Sleep(time.Second / 2)
			}
		})
	}
}

func TestAServerWithOtherHiddenSettingsThanItsPeersAnswersUnderNoName(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		p := newPeers(t, "?per_row=*", namedSeven(1), namedSeven(1))
		if unknown := p.keepsApart(); unknown > 0 {
			t.Errorf("with equal settings, %d answers named no version", unknown)
		}
		later := serve(t, namedSeven(2))
		p.cluster.AddServerAs(later.url+"?per_row=*", "")
		time.Sleep(excused)
		p.keepsApart()
		tiny.Eventually(t, "the first machines keep the name", func() bool { version, _ := p.askReal(); return version == "7" })
	})
}

// The servers are restarted with other weights one by one, and nobody has named their version.
func TestUnnamedServersWithNewWeightsClaimNoVersionAndShareNoQuery(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		f := newFront(t)
		var servers []*scripted
		for i := range 4 {
			servers = append(servers, serve(t, unnamed(1)))
			f.cluster.AddServerAs(servers[i].url+"?per_row=*", "")
		}
		f.await(features(1, 1))
		for _, s := range servers {
			s.Store(new(unnamed(2)))
			for range 10 {
				if version, scores := f.askReal(); version != wire.UnknownVersion || len(scores) != 1 {
					t.Fatalf("an answer of version %q has the scores %v", version, scores)
				}
			}
		}
	})
}
