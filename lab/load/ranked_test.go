package load

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/record"
)

var light, heavy, spare = wire.Model{Name: "light", Version: "1"}, wire.Model{Name: "heavy", Version: "1"}, wire.Model{Name: "spare", Version: "1"}

// checker returns a generator whose pipeline has light, and then heavy on the best 100, or 20 at least.
func checker(fallback string, top, features int) *Generator {
	k := &ranking{stages: []config.Stage{{Model: "light"}, {Model: "heavy", Best: 100, Least: 20}}, fallback: fallback, top: top}
	g := &Generator{run: &playing{ranking: k, versions: map[wire.Model]uint16{light: 0, heavy: 1, spare: 2}}, scoredBy: map[catalog.ModelID]uint64{}}
	g.shape.Features = features
	return g
}

// sortedAnswer returns the answer of some calls, by sorting every list whole.
func sortedAnswer(g *Generator, q *open, rows int, ranked wire.Ranked) *route.Result {
	g.draw(q)
	places, r := slices.Clone(firstPlaces()[:q.row.Size]), new(route.Result)
	var scores []byte
	at := func(place uint16) float32 {
		return math.Float32frombits(binary.LittleEndian.Uint32(scores[4*int(place):]))
	}
	for _, call := range ranked.Stages {
		places, scores, r.Model = places[:call.Rows], g.drawn.AppendScores(call.Model, nil, q.shopper), call.Model
		slices.SortFunc(places, func(a, b uint16) int { return cmp.Or(cmp.Compare(at(b), at(a)), cmp.Compare(a, b)) })
	}
	ranked.Positions, r.Scored, r.Ranked = places[:rows], rows, &ranked
	for _, place := range ranked.Positions {
		r.Body = binary.LittleEndian.AppendUint32(r.Body, math.Float32bits(at(place)))
	}
	return r
}

func judged(g *Generator, q open, r *route.Result) record.Query {
	g.settleRanked(&q, r)
	return q.row
}

func TestARankedAnswerIsRightOnlyIfSortingGivesIt(t *testing.T) {
	draw := rand.New(rand.NewPCG(1, 1))
	for i := range 60 {
		g, size := checker("", []int{0, 7}[i%2], i%3), []int{2, 30, 300, 1000, 10_000}[i%5]
		q := open{shopper: draw.Uint64(), row: record.Query{ID: draw.Uint64(), Size: uint16(size)}}
		best := min(100, size)
		rows := min(best, cmp.Or(g.run.ranking.top, best))
		answer := func() *route.Result {
			return sortedAnswer(g, &q, rows, wire.Ranked{Stages: []wire.Scoring{{Model: light, Rows: size}, {Model: heavy, Rows: best}}})
		}
		if row := judged(g, q, answer()); row.Flags != record.Checked || row.Unscored != 0 {
			t.Fatalf("a right answer for %d products has the row %+v", size, row)
		}
		at := draw.IntN(rows - 1)
		for name, spoil := range map[string]func(r *route.Result){
			"a changed score":  func(r *route.Result) { r.Body[4*at] ^= 1 },
			"another position": func(r *route.Result) { r.Ranked.Positions[at]++ },
			"a row too few": func(r *route.Result) {
				r.Scored, r.Ranked.Positions, r.Body = rows-1, r.Ranked.Positions[:rows-1], r.Body[:4*rows-4]
			},
			"a row twice": func(r *route.Result) {
				r.Ranked.Positions[at] = r.Ranked.Positions[at+1]
				copy(r.Body[4*at:], r.Body[4*at+4:4*at+8])
			},
			"another version":   func(r *route.Result) { r.Ranked.Stages[0].Model.Version = "2" },
			"another model":     func(r *route.Result) { r.Model = light },
			"no word of stages": func(r *route.Result) { r.Ranked = nil },
			"two rows swapped": func(r *route.Result) {
				slices.Reverse(r.Ranked.Positions[at : at+2])
				copy(r.Body[4*at:], slices.Concat(r.Body[4*at+4:4*at+8], r.Body[4*at:4*at+4]))
			},
		} {
			r := answer()
			spoil(r)
			if judged(g, q, r).Flags&record.Wrong == 0 {
				t.Fatalf("an answer for %d products passes with %s", size, name)
			}
		}
	}
}

func TestAnAnswerMayHaveLessOnlyAsItsPipelineAllowsAndMustSaySo(t *testing.T) {
	first, wrong := wire.Scoring{Model: light, Rows: 1000}, -1
	for name, c := range map[string]struct {
		fallback       string
		ranked         wire.Ranked
		rows, unscored int
	}{
		"shrunk":                   {"", wire.Ranked{Stages: []wire.Scoring{first, {Model: heavy, Rows: 25}}, Shrunk: true}, 25, 750},
		"shrunk in silence":        {"", wire.Ranked{Stages: []wire.Scoring{first, {Model: heavy, Rows: 25}}}, 25, wrong},
		"shrunk too far":           {"", wire.Ranked{Stages: []wire.Scoring{first, {Model: heavy, Rows: 19}}, Shrunk: true}, 19, wrong},
		"a short first stage":      {"", wire.Ranked{Stages: []wire.Scoring{{Model: light, Rows: 999}, {Model: heavy, Rows: 100}}, Shrunk: true}, 100, wrong},
		"by the first stage":       {"light", wire.Ranked{Stages: []wire.Scoring{first}, FellBack: true}, 100, 1000},
		"by it in silence":         {"light", wire.Ranked{Stages: []wire.Scoring{first}}, 100, wrong},
		"by it, which is no right": {"spare", wire.Ranked{Stages: []wire.Scoring{first}, FellBack: true}, 100, wrong},
		"by another model":         {"spare", wire.Ranked{Stages: []wire.Scoring{first, {Model: spare, Rows: 100}}, FellBack: true}, 100, 1000},
		"by it, for the first":     {"spare", wire.Ranked{Stages: []wire.Scoring{{Model: spare, Rows: 1000}}, FellBack: true}, 100, 1000},
		"by a stranger":            {"", wire.Ranked{Stages: []wire.Scoring{first, {Model: spare, Rows: 100}}, FellBack: true}, 100, wrong},
	} {
		g, q := checker(c.fallback, 0, 0), open{row: record.Query{ID: 7, Size: 1000}}
		row := judged(g, q, sortedAnswer(g, &q, c.rows, c.ranked))
		if isWrong := row.Flags&record.Wrong != 0; isWrong != (c.unscored == wrong) || (!isWrong && int(row.Unscored) != c.unscored) {
			t.Errorf("%s: the row is %+v", name, row)
		}
	}
}

func BenchmarkCheckingTwoStages(b *testing.B) {
	g := checker("", 0, 0)
	queries, answers := make([]open, 256), make([]*route.Result, 256)
	for i := range queries {
		queries[i] = open{shopper: uint64(i), row: record.Query{ID: uint64(i) << 32, Size: 1000}}
		answers[i] = sortedAnswer(g, &queries[i], 100, wire.Ranked{Stages: []wire.Scoring{{Model: light, Rows: 1000}, {Model: heavy, Rows: 100}}})
	}
	for i := 0; b.Loop(); i++ {
		g.settleRanked(&queries[i%256], answers[i%256])
	}
}
