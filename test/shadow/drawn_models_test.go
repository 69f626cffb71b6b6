package shadow_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/oipbackend"
)

// Callers' IDs of shoppers and products are in a narrow range. The models know no others, so no probe sees what depends on those.
const firstID, knownIDs = 7_000_000, 1000

func isKnown(id float64) bool { return firstID <= id && id < firstID+knownIDs }

// listUse is how a product's score depends on the other rows.
type listUse int

const (
	independent listUse = iota
	comparesAll         // which a probe sees, so the operator may declare per_row by mistake
	comparesKnown
)

// version is one drawn version of a model, with what its operator declares of it.
type version struct {
	model, name     string
	inputs          []tensor.Spec // that it reads
	outputs         []string
	declaresInputs  bool
	declaresOutputs bool
	readsOneShopper bool // however many it is sent
	list            listUse
	dropsAScore     bool // of a list of known products, if that has five

	// perRow is nil if nothing is declared of it. The declaration is true, or else a probe can disprove it.
	perRow   *string
	perQuery bool // its history is declared
	flags    oipbackend.Names
}

func pick[T any](draw *rand.Rand, from ...T) T { return from[draw.IntN(len(from))] }

func oneIn(draw *rand.Rand, n int) bool { return draw.IntN(n) == 0 }

func shuffled[T any](draw *rand.Rand, list ...T) []T {
	draw.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

func drawOrder(draw *rand.Rand) string {
	return strings.Join(shuffled(draw, "shopper:INT64", "products:INT64", "features"), ",")
}

// drawVersion returns one that is mostly as its shop's others are, so that most queries have an answer.
func drawVersion(draw *rand.Rand, model, name string, declaresInputs, hasHistory bool) *version {
	v := &version{
		model: model, name: name, declaresInputs: declaresInputs != oneIn(draw, 5), readsOneShopper: !oneIn(draw, 3), dropsAScore: oneIn(draw, 8),
		list:    pick(draw, independent, independent, comparesAll, comparesKnown, comparesKnown),
		outputs: pick(draw, []string{"scores"}, []string{"predict"}, []string{"proba", "scores"}),
		inputs: []tensor.Spec{
			{Name: "shopper", Datatype: tensor.Int64, Shape: []int64{pick[int64](draw, 1, tensor.Any)}},
			{Name: "products", Datatype: tensor.Int64, Shape: []int64{tensor.Any}},
			{Name: "features", Datatype: tensor.Float32, Shape: []int64{tensor.Any, 2}},
		},
	}
	if oneIn(draw, 10) {
		v.outputs = []string{"predict", "proba"}
	}
	if name == "1" { // so that most histories begin with a per_row that a later version could be given by mistake
		v.list, v.dropsAScore = independent, false
	}
	v.declaresOutputs = v.declaresInputs || oneIn(draw, 3)
	if v.declaresInputs && hasHistory && oneIn(draw, 2) {
		v.inputs, v.perQuery = append(v.inputs, tensor.Spec{Name: "history", Datatype: tensor.Int64, Shape: []int64{tensor.Any}}), true
	}
	shuffled(draw, v.inputs...)
	v.perRow = pick(draw, new("*"), new("*"), new("*"), new("products,features,*"), new("products,features,"+v.outputs[0]), nil)
	if v.list == comparesKnown || v.dropsAScore {
		v.perRow = pick(draw, new(""), nil)
	}
	if !v.declaresInputs && !oneIn(draw, 3) {
		v.flags.Order = drawOrder(draw)
	}
	if len(v.outputs) > 1 && !v.perQuery && (oneIn(draw, 2) || v.flags.Order != "") {
		v.flags.Scores = pick(draw, v.outputs...)
	}
	return v
}

func (v *version) id() string { return v.model + "/" + v.name }

// fitsAWildcard reports whether per_row=* alone is true of it, or else can be disproved.
func (v *version) fitsAWildcard() bool {
	return v.list != comparesKnown && !v.dropsAScore && !v.perQuery
}

// settings returns its declaration as in a URL.
func (v *version) settings() string {
	var settings []string
	if v.perRow != nil && *v.perRow != "" {
		settings = append(settings, "per_row="+*v.perRow)
	}
	if v.perQuery {
		settings = append(settings, "per_query=history")
	}
	return strings.Join(settings, "&")
}

// keys returns its declaration as in a file, with a comma before each key.
func (v *version) keys() (keys string) {
	if v.perRow != nil {
		keys = ", per_row: [" + strings.ReplaceAll(*v.perRow, "*", "'*'") + "]"
	}
	if v.perQuery {
		keys += ", per_query: history"
	}
	return keys
}

func (v *version) signature() *tensor.Signature {
	s := new(tensor.Signature)
	if v.declaresInputs {
		s.Inputs = v.inputs
	}
	for i := 0; v.declaresOutputs && i < len(v.outputs); i++ {
		s.Outputs = append(s.Outputs, tensor.Spec{Name: v.outputs[i], Datatype: tensor.Float32, Shape: []int64{tensor.Any}})
	}
	return s
}

// call is a direct call. Each score is a hash of the version, the output, the order of the inputs, the shopper, its own row, any other
// input, and as the version has it, the other rows.
func (v *version) call(inputs []oip.Tensor, asked []string) (outputs []oip.Tensor, err error) {
	if err := v.signature().Check(inputs, asked); err != nil {
		return nil, err
	}
	shoppers, ids, features := tensor.Find(inputs, "shopper"), tensor.Find(inputs, "products"), tensor.Find(inputs, "features")
	if shoppers == nil || ids == nil || features == nil || features.Len() != 2*ids.Len() || (shoppers.Len() != 1 && shoppers.Len() != ids.Len()) {
		return nil, fmt.Errorf("it needs a shopper, products and their features, and got %d inputs", len(inputs))
	}
	common, rows := v.id(), ids.Len()
	for _, t := range inputs {
		common += " " + t.Name
		if t.Name == "history" {
			common += string(t.Raw)
		}
	}
	for i := range rows {
		if v.list == comparesAll || (v.list == comparesKnown && isKnown(ids.Number(i))) {
			common += fmt.Sprint(" ", ids.Number(i), features.Number(2*i))
		}
	}
	if v.dropsAScore && rows == 5 && isKnown(ids.Number(0)) {
		rows--
	}
	for _, name := range v.outputs {
		scores, seed := make([]float32, rows), wire.Key(name+common)
		for i := range scores {
			shopper := shoppers.Number(min(i, shoppers.Len()-1))
			if v.readsOneShopper {
				shopper = shoppers.Number(0)
			}
			if v.readsOneShopper && !isKnown(shopper) {
				shopper = 0
			}
			scores[i] = float32(wire.Key(fmt.Sprint(seed, shopper, ids.Number(i), features.Number(2*i), features.Number(2*i+1))) % 4096)
		}
		if len(asked) == 0 || slices.Contains(asked, name) {
			outputs = append(outputs, client.NewTensor(name, scores, rows))
		}
	}
	return outputs, nil
}

// server serves versions by their names in its URLs.
type server struct {
	versions map[string]*version
	names    bool                 // its answers name their version
	saw      func(r *oip.Request) // is told of each call
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	rest, isModel := strings.CutPrefix(r.URL.Path, "/v2/models/")
	name, call, _ := strings.Cut(rest, "/")
	switch v := s.versions[name]; {
	case r.URL.Path == "/v2":
		_, _ = io.WriteString(w, `{"name": "drawn", "extensions": ["binary_tensor_data"]}`) // here and below, it fails only if the worker has gone
	case r.URL.Path == "/v2/repository/index" || call == "config" || (isModel && v == nil):
		http.NotFound(w, r)
	case !isModel || call == "ready": // every version stays loaded
	case call == "infer":
		s.infer(w, r, v, name)
	default:
		_ = json.NewEncoder(w).Encode(map[string]any{"name": name, "inputs": v.signature().Inputs, "outputs": v.signature().Outputs})
	}
}

func (s *server) infer(w http.ResponseWriter, r *http.Request, v *version, name string) {
	body, _ := io.ReadAll(r.Body) // a short one doesn't parse
	request, err := oip.ReadRequest(r.Header, body)
	response := oip.Response{Model: name}
	if err == nil {
		s.saw(request)
		response.Outputs, err = v.call(request.Inputs, request.Outputs)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if s.names {
		response.Version = v.name
	}
	time.Sleep(box.Curve.Time(min(box.Curve.Max(), tensor.Find(request.Inputs, "products").Len())))
	_, _ = w.Write(response.Write(w.Header(), request.Binary))
}

// query is one drawn request.
type query struct {
	oip.Request
	// isRanking says that it is a ranking query, and byGo that the Go client sends it.
	isRanking, byGo bool
}

// inputsFor returns what the manual says that a version gets of a query, for the products at those places.
func (v *version) inputsFor(q *query, places []int, inPipeline bool) (inputs []oip.Tensor, err error) {
	inputs = q.Inputs
	if v.declaresInputs {
		inputs, _ = v.signature().Declared(inputs)
	}
	order := strings.ReplaceAll(v.flags.Order, ":INT64", "")
	if v.declaresInputs {
		order = strings.Join(tensor.Names(v.inputs), ",")
	}
	switch {
	case !q.isRanking && inPipeline && !v.declaresInputs, q.isRanking && order == "" && (q.byGo || inPipeline):
		return nil, fmt.Errorf("nothing says which inputs %s takes", v.id())
	case q.isRanking && order != "":
		inputs = slices.SortedFunc(slices.Values(inputs), func(a, b oip.Tensor) int { return strings.Index(order, a.Name) - strings.Index(order, b.Name) })
	}
	rows := make([]uint16, len(places))
	for i, place := range places {
		rows[i] = uint16(place)
	}
	inputs = slices.Clone(inputs)
	for i, t := range inputs {
		if t.Name == "products" || t.Name == "features" {
			inputs[i] = t.Take(nil, rows)
		}
	}
	return inputs, nil
}

// takesRankingQueries reports whether its workers can make its inputs of one, and know which output has the scores.
func (v *version) takesRankingQueries() bool {
	return !v.perQuery && slices.Contains(v.outputs, v.ranksBy(&query{isRanking: true}))
}

// ranksBy returns the output that holds its scores for a query.
func (v *version) ranksBy(q *query) string {
	byDefault := "scores"
	if len(v.outputs) == 1 {
		byDefault = v.outputs[0]
	}
	if q.isRanking {
		return cmp.Or(v.flags.Scores, byDefault)
	}
	return byDefault
}
