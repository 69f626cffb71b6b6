package shadow_test

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/lab/virtual/bubble"
)

// drawQuery returns a request to a model, a version or a pipeline. Short lists and a history of their length are the hardest to tell from rows.
func (s *shop) drawQuery(callee string, length int) *query {
	draw := s.draw
	n := pick(draw, length, length, length, 1, 2, 5, 1+draw.IntN(30))
	ids := func(name string, count, of int) oip.Tensor {
		list := make([]int64, count)
		for i := range list {
			list[i] = firstID + int64(draw.IntN(of))
		}
		return client.NewTensor(name, list, count)
	}
	features := make([]float32, 2*n)
	s.queries++
	for i := range n {
		features[2*i], features[2*i+1] = float32(draw.IntN(100)), float32(firstID+s.queries)
	}
	q := &query{Request: oip.Request{ID: fmt.Sprint("q", s.queries), Model: callee}, byGo: oneIn(draw, 3), isRanking: callee == "ranked" || callee == "ranker"}
	q.Inputs = []oip.Tensor{ids("shopper", 1, pick(draw, 1, 200)), ids("products", n, knownIDs), client.NewTensor("features", features, n, 2)}
	isModel := s.versions[callee+"/1"] != nil
	q.isRanking = q.isRanking || (q.byGo && isModel && oneIn(draw, 2))
	if q.byGo && callee == "ranker" { // under which the Go client knows no model
		q.Model = ""
	}
	if !q.isRanking && oneIn(draw, 3) != s.hasHistory {
		q.Inputs = append(q.Inputs, ids("history", pick(draw, n, n, 1, 7), 2))
	}
	if oneIn(draw, 3) {
		shuffled(draw, q.Inputs...)
	}
	if isModel && oneIn(draw, 6) {
		q.Version = pick(draw, versionNames...)
	}
	if oneIn(draw, 6) {
		q.Top = 1 + draw.IntN(6)
	}
	return q
}

// byGoClient returns a function that gives the Go client's results the form of a stock client's.
func (s *shop) byGoClient() func(*query) (*oip.Response, error) {
	conn, err := client.Dial(bubble.ForClient(s.t), client.Config{Addrs: []string{s.dispatchers[0].Addr}, Deadline: drawnDeadline})
	s.must(err)
	s.t.Cleanup(conn.Close)
	return func(q *query) (*oip.Response, error) {
		sent := client.Query{ID: q.ID, Model: q.Model, ModelVersion: q.Version, Inputs: q.Inputs, TopK: q.Top}
		if ids := tensor.Find(q.Inputs, "products"); q.isRanking {
			sent.Inputs, sent.Shopper = nil, tensor.Find(q.Inputs, "shopper").Bits(0, 8)
			sent.Features, _ = client.Values[float32](q.Inputs, "features") // every query has them
			for i := range ids.Len() {
				sent.Products = append(sent.Products, ids.Bits(i, 8))
			}
		}
		result, err := conn.Score(s.t.Context(), sent)
		r := &oip.Response{Outputs: result.Outputs}
		if result.Scores != nil {
			r.Outputs = []oip.Tensor{client.NewTensor(tensor.Scores, result.Scores, len(result.Scores))}
		}
		if result.Positions != nil {
			r.Outputs = append(r.Outputs, positionsOf(result.Positions))
		}
		var stages []string
		for _, stage := range result.Stages {
			stages = append(stages, fmt.Sprintf("%s/%s:%d", stage.Model, stage.ModelVersion, stage.Scored))
		}
		r.Parameters = []oip.Parameter{
			{Name: "stages", Value: strings.Join(stages, ",")}, {Name: "fallback", Value: strconv.FormatBool(result.FellBack)},
			{Name: "scored_by", Value: result.Model + "/" + result.ModelVersion},
		}
		return r, err
	}
}

func positionsOf(places []int) oip.Tensor {
	narrow := make([]int32, len(places))
	for i, place := range places {
		narrow[i] = int32(place)
	}
	return client.NewTensor(tensor.Positions, narrow, len(narrow))
}

// namesItsCause matches an error's kind, and some words after that.
var namesItsCause = regexp.MustCompile(`(invalid|overloaded|unavailable|not found|model error|deadline exceeded): .*[a-z]+ [a-z]+`)

// judge says what is wrong with how a query has ended.
func (s *shop) judge(q *query, r *oip.Response, err error) error {
	if err == nil {
		return s.judgeAnswer(q, r)
	}
	kind := namesItsCause.FindStringSubmatch(err.Error())
	if kind == nil {
		return fmt.Errorf("its error names no cause: %w", err)
	}
	s.note(kind[1])
	if kind[1] == "invalid" && !q.isRanking && q.Top == 0 && q.Version == "" && s.allTake(q) {
		return fmt.Errorf("every version takes it, and it got %w", err)
	}
	return nil
}

// allTake reports whether a query names a model, and each of its versions takes the tensors as they are.
func (s *shop) allTake(q *query) bool {
	return !slices.ContainsFunc(versionNames, func(name string) bool {
		v := s.versions[q.Model+"/"+name]
		return v == nil || v.signature().Check(q.Inputs, nil) != nil
	})
}

// readings returns the ways in which a version may be given a query.
func (s *shop) readings(q *query, v *version) []*query {
	switch {
	case q.Model == "ranker" && !v.takesRankingQueries(): // which is then only another name for the model
		return []*query{{Request: q.Request}}
	case q.Model == v.model && !q.byGo && len(q.Inputs) == 3 && !s.allTake(q): // it is a ranking query too, if that is all that can be scored
		return []*query{{Request: q.Request, isRanking: true}, q}
	}
	return []*query{q}
}

// judgeAnswer compares an answer with direct calls to the versions that it names. Any version of its model may stand for an unknown one.
func (s *shop) judgeAnswer(q *query, r *oip.Response) error {
	stages := strings.Split(cmp.Or(parameter(r, "stages"), parameter(r, "scored_by")), ",")
	chains := [][]*version{nil}
	for i, stage := range stages {
		stages[i], _, _ = strings.Cut(stage, ":")
		model, name, _ := strings.Cut(stages[i], "/")
		var longer [][]*version
		for _, v := range s.machinesOf(model, name) {
			for _, chain := range chains {
				longer = append(longer, append(slices.Clip(chain), v))
			}
		}
		chains = longer
	}
	by, fellBack := stages[len(stages)-1], parameter(r, "fallback") == "true"
	if by != parameter(r, "scored_by") || (q.Version != "" && by != q.Model+"/"+q.Version) {
		return fmt.Errorf("it is scored by %s, in the stages %v", parameter(r, "scored_by"), stages)
	}
	s.note(fmt.Sprintf("answers of %d stages", len(stages)))
	if fellBack {
		s.note("fallbacks")
	}
	wrong := errors.New("it names no version that exists")
	for _, chain := range chains {
		for _, q := range s.readings(q, chain[0]) {
			want, err := s.directCalls(q, chain, fellBack)
			if err == nil && show(want) == show(r.Outputs) {
				return nil
			}
			wrong = fmt.Errorf("%v gave\n%s\nand direct calls give\n%s, %s", stages, show(r.Outputs), show(want), fmt.Sprint(err))
		}
	}
	return wrong
}

// machinesOf returns what may answer under a version's name.
func (s *shop) machinesOf(model, name string) (may []*version) {
	for _, v := range s.versions {
		if v.model == model && (v.name == name || name == wire.UnknownVersion) {
			may = append(may, v)
		}
	}
	return may
}

func show(outputs []oip.Tensor) string {
	var lines []string
	for _, t := range outputs {
		values := make([]float64, t.Len())
		for i := range values {
			values[i] = t.Number(i)
		}
		lines = append(lines, fmt.Sprint(t.Name, t.Shape, values))
	}
	slices.Sort(lines)
	return strings.Join(lines, " ")
}

// directCalls returns the outputs that a caller would have got from those versions by itself, one stage after another.
func (s *shop) directCalls(q *query, chain []*version, fellBack bool) ([]oip.Tensor, error) {
	inPipeline := q.Model == "listed" || q.Model == "ranked"
	if inPipeline && !fellBack && (len(chain) != 2 || chain[0].model != "light" || chain[1].model != "search") {
		return nil, errors.New("the pipeline has other stages")
	}
	places := make([]int, tensor.Find(q.Inputs, "products").Len())
	for i := range places {
		places[i] = i
	}
	var ranked oip.Tensor
	for i, v := range chain {
		inputs, err := v.inputsFor(q, places, inPipeline)
		if err != nil {
			return nil, err
		}
		outputs, err := v.call(inputs, nil)
		if err != nil || (!inPipeline && !q.isRanking && q.Top == 0) {
			return outputs, err
		}
		scores, _ := client.Values[float32](outputs, v.ranksBy(q)) // none, if it has no such output
		if len(scores) != len(places) {
			return nil, fmt.Errorf("%s gives %d scores for %d products", v.id(), len(scores), len(places))
		}
		name := tensor.Scores
		if !inPipeline && !q.isRanking {
			name = v.ranksBy(q)
		}
		keep := q.Top
		switch {
		case inPipeline && i == len(chain)-1:
			keep = min(best, cmp.Or(q.Top, best))
		case inPipeline:
			keep = best
		case keep == 0:
			return []oip.Tensor{client.NewTensor(name, scores, len(scores))}, nil
		}
		places, scores = bestOf(places, scores, keep)
		ranked = client.NewTensor(name, scores, len(scores))
	}
	return []oip.Tensor{ranked, positionsOf(places)}, nil
}

// bestOf returns up to k of the best products, and their scores. Equal ones keep the list's order.
func bestOf(places []int, scores []float32, k int) (bestPlaces []int, bestScores []float32) {
	order := make([]int, len(places))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(scores[b], scores[a]), places[a]-places[b]) })
	for _, i := range order[:min(k, len(order))] {
		bestPlaces, bestScores = append(bestPlaces, places[i]), append(bestScores, scores[i])
	}
	return bestPlaces, bestScores
}
