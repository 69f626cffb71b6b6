package load

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/record"
	"larkspur/lab/sample"
	"larkspur/lab/scenario"
)

// ranking is what the load's queries ask for, where that is more than one model's scores in the list's order. It checks an answer by
// working out each stage from the query's own bytes, and shares no code with the cluster's selection.
type ranking struct {
	// stages has one without a model, if the queries name models.
	stages   []config.Stage
	fallback string
	top      int // 0 for all that are scored last

	// These are scratch. places and keys have the products that are still in the running, and taken has their rows.
	places     []uint16
	keys, band []uint32
	taken      sample.Query
	keyAt      [math.MaxUint16 + 1]uint32 // by place, plus 1
}

// newRanking returns nil if the scenario has neither a pipeline nor a top K.
func newRanking(s *scenario.Scenario) *ranking {
	if p := s.Pipeline(); p != nil {
		return &ranking{stages: p.Stages, fallback: p.Fallback, top: cmp.Or(s.TopK, p.TopK)}
	}
	if s.TopK > 0 {
		return &ranking{stages: make([]config.Stage, 1), top: s.TopK}
	}
	return nil
}

// settleRanked judges a prediction, and completes its row.
func (g *Generator) settleRanked(q *open, r *route.Result) {
	row, k := &q.row, g.run.ranking
	done, ok := g.followsStages(q, r.Ranked)
	if !ok || !sameVersion(r.Model, r.Ranked.Stages[len(r.Ranked.Stages)-1].Model) {
		row.Flags |= record.Wrong
		return
	}
	// A query that got less than its stages define counts as a short answer, which has scored that share of its list.
	if done < 1 {
		row.Unscored = max(1, row.Size-uint16(math.Round(done*float64(row.Size))))
	}
	for _, call := range r.Ranked.Stages {
		g.scoredBy[catalog.ModelID{Model: call.Model.Name, Version: call.Model.Version}]++
	}
	if !q.hollow {
		g.draw(q)
		row.Flags |= record.Checked
	}
	if !g.rightRows(q, r, min(cmp.Or(k.top, math.MaxInt), r.Ranked.Stages[len(r.Ranked.Stages)-1].Rows)) {
		row.Flags |= record.Wrong
	}
}

func sameVersion(a, b wire.Model) bool { return a.Name == b.Name && a.Version == b.Version }

// followsStages reports whether an answer's calls are ones that its query allows. done is the share of the last stage's work that they did.
func (g *Generator) followsStages(q *open, r *wire.Ranked) (done float64, ok bool) {
	k := g.run.ranking
	if r == nil || len(r.Stages) == 0 || len(r.Stages) > len(k.stages) {
		return 0, false
	}
	given, shrunk, stoodIn := int(q.row.Size), false, false
	done = 1
	for i, call := range r.Stages {
		stage, least := &k.stages[i], cmp.Or(int(q.least), given)
		if i > 0 {
			given = min(given, stage.Best)
			least = min(given, cmp.Or(stage.Least, given))
		}
		switch model := g.run.modelOf(call.Model); {
		case call.Rows < least || call.Rows > given:
			return 0, false
		case stage.Model == "" && g.run.scoresFor(&call.Model, q.row.Model), stage.Model != "" && model == stage.Model:
		case model == k.fallback && model != "" && i == len(r.Stages)-1:
			stoodIn = true
		default:
			return 0, false
		}
		shrunk, done, given = shrunk || call.Rows < given, done*float64(call.Rows)/float64(given), call.Rows
	}
	fellBack := stoodIn || len(r.Stages) < len(k.stages)
	if fellBack {
		done = 0
	}
	byFallback := g.run.modelOf(r.Stages[len(r.Stages)-1].Model) == k.fallback
	saysShrunk := r.Shrunk == shrunk || g.stock // whose answers say only how many rows each stage scored
	return done, r.FellBack == fellBack && (byFallback || !fellBack) && saysShrunk
}

// rightRows reports whether an answer has the positions and the scores that its calls give. The last call gives that many rows.
func (g *Generator) rightRows(q *open, r *route.Result, rows int) bool {
	k, calls, positions := g.run.ranking, r.Ranked.Stages, r.Ranked.Positions
	if len(calls) < len(k.stages) { // the answer is as long as the stages that were left out would have made it
		rows = min(rows, k.stages[len(k.stages)-1].Best)
	}
	selects := len(k.stages) > 1 || k.top > 0
	if r.Rows(int(q.row.Size)) != rows || len(positions) != rows*sets.OneIf(selects) {
		return false
	}
	if q.hollow {
		return len(r.Body) == 0
	}
	if !selects {
		g.scores = g.drawn.AppendScores(calls[0].Model, g.scores[:0], q.shopper)
		return bytes.Equal(r.Body, g.scores[:scenario.ScoreBytes*rows])
	}
	scored := &g.drawn
	k.places = append(k.places[:0], firstPlaces()[:calls[0].Rows]...)
	for i, call := range calls {
		g.scores = scored.AppendScores(call.Model, g.scores[:0], q.shopper)
		k.rank(g.scores)
		if i+1 < len(calls) {
			k.keepBest(calls[i+1].Rows)
			k.taken.Take(&g.drawn, k.places)
			scored = &k.taken
		}
	}
	k.keepBest(rows)
	return k.isInOrder(positions, r.Body)
}

// firstPlaces counts from 0.
var firstPlaces = sync.OnceValue(func() []uint16 {
	places := make([]uint16, wire.MaxProducts)
	for i := range places {
		places[i] = uint16(i)
	}
	return places
})

// A simulated score is a whole number of 4,096ths from -8 to 8. A product's key has its distance from 8 in those steps, and under
// that its place in the list. So the better of two products has the lower key, and no two have the same.
const (
	highestScore, scoreSteps = 8, 4096
	placeBits                = 14
	// keepBest counts the keys in bands, which are 1/32 of a point wide.
	bandShift = placeBits + 7
	bands     = 1 << (32 - bandShift)
)

// rank makes the keys of the places, given their scores.
func (k *ranking) rank(scores []byte) {
	places := k.places
	keys := slices.Grow(k.keys[:0], len(places))[:len(places)]
	for i, place := range places {
		at := scenario.ScoreBytes * i
		score := math.Float32frombits(binary.LittleEndian.Uint32(scores[at : at+4 : at+4]))
		keys[i] = uint32(highestScore*scoreSteps-int32(score*scoreSteps))<<placeBits | uint32(place)
	}
	k.keys = keys
}

// keepBest cuts the keys and the places down to the best n, in any order. It sorts only the band in which the last of them lies,
// since sorting every list would take most of a load generator's time.
func (k *ranking) keepBest(n int) {
	if keys := k.keys; n < len(keys) {
		var counts [bands]uint16
		for _, key := range keys {
			counts[key>>bandShift]++
		}
		last, better := uint32(0), 0
		for ; better+int(counts[last]) < n; last++ {
			better += int(counts[last])
		}
		kept := 0
		k.band = k.band[:0]
		for _, key := range keys {
			keys[kept] = key
			kept += int((key>>bandShift - last) >> 31) // 1 for a better band
			if key>>bandShift == last {
				k.band = append(k.band, key)
			}
		}
		slices.Sort(k.band)
		k.keys = append(k.keys[:kept], k.band[:n-kept]...)
	}
	k.places = k.places[:n]
	for i, key := range k.keys {
		k.places[i] = uint16(key % (1 << placeBits))
	}
}

// isInOrder reports whether an answer, with as many rows as there are keys, has their places and scores, from the best down.
func (k *ranking) isInOrder(positions []uint16, scores []byte) (right bool) {
	for i, place := range k.places {
		k.keyAt[place] = k.keys[i] + 1
	}
	right = len(scores) == scenario.ScoreBytes*len(positions)
	for i, previous := 0, uint32(0); right && i < len(positions); i++ {
		key := k.keyAt[positions[i]]
		score := highestScore - float32((key-1)>>placeBits)/scoreSteps
		right, previous = key > previous && binary.LittleEndian.Uint32(scores[scenario.ScoreBytes*i:]) == math.Float32bits(score), key
	}
	for _, place := range k.places {
		k.keyAt[place] = 0
	}
	return right
}
