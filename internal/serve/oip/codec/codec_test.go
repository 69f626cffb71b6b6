package codec

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"pgregory.net/rapid"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// model stands for a strict server. Each output's row is a hash of everything that the row may depend on, and an output
// for the whole query is a hash of every input, so any byte that is lost, moved or shared shows.
type model struct {
	tensor.Signature
	maxRows int
	calls   int
	// firstRow names inputs that are declared with any number of rows, and of which the model reads only the first.
	firstRow []string
	// So are these. Every product reads all of a pooled input, such as a history, and none reads an ignored one.
	pooled, ignored []string
	// kinds holds the outputs that are declared like those with a row for each product, and aren't.
	kinds map[string]outputKind
}

type outputKind int

const (
	rowwise    outputKind = iota
	listwise              // each row depends on all the others
	positional            // each row depends on its place
	counted               // each row depends on how many there are
	topThree
	outputKinds
)

// byRow reports whether the model takes a row of that input for each product, or broadcasts a single one.
func (m *model) byRow(name string) bool {
	return m.MayHaveRows(m.Inputs, name) && !slices.Contains(slices.Concat(m.firstRow, m.pooled, m.ignored), name)
}

func fill(spec tensor.Spec, shape []int64, seed uint64) (raw []byte) {
	n := int64(1)
	for _, d := range shape {
		n *= d
	}
	for range n {
		seed = seed*6364136223846793005 + 1
		if spec.Datatype == tensor.Bytes {
			raw = tensor.AppendString(raw, fmt.Sprintf("%020d", seed)[:seed>>61])
		} else {
			raw = tensor.AppendBits(raw, seed>>8, spec.Datatype.Size())
		}
	}
	return raw
}

func (m *model) infer(r *oip.Request) (*oip.Response, error) {
	m.calls++
	if err := m.Check(r.Inputs, r.Outputs); err != nil {
		return nil, err
	}
	rows := 1
	for _, t := range r.Inputs {
		if !m.byRow(t.Name) || t.Rows() == 1 {
			continue
		} else if t.Rows() == 0 || (rows > 1 && t.Rows() != rows) {
			return nil, errors.New("the rows don't match")
		}
		rows = t.Rows()
	}
	if m.maxRows > 0 && rows > m.maxRows {
		return nil, errTooMany
	}
	hash := func(row int) (h uint64) {
		for _, t := range r.Inputs {
			switch {
			case slices.Contains(m.ignored, t.Name):
				continue
			case slices.Contains(m.firstRow, t.Name):
				t = t.Slice(0, 1)
			case row >= 0 && m.byRow(t.Name):
				t = t.Slice(min(row, t.Rows()-1), 1)
			}
			h += xxhash.Sum64String(fmt.Sprint(t))
		}
		return h
	}
	response, names := new(oip.Response), r.Outputs
	if len(names) == 0 {
		names = tensor.Names(m.Outputs)
	}
	for _, name := range names {
		spec, kind := *tensor.Lookup(m.Outputs, name), m.kinds[name]
		t := oip.Tensor{Name: name, Datatype: spec.Datatype, Shape: slices.Clone(spec.Shape)}
		if !m.MayHaveRows(m.Outputs, name) {
			t.Raw = fill(spec, t.Shape, hash(-1))
		} else {
			t.Shape[0] = int64(rows)
			if kind == topThree {
				t.Shape[0] = min(t.Shape[0], 3)
			}
			all := hash(-1)
			for row := range t.Rows() {
				others := [outputKinds]uint64{listwise: all, positional: uint64(row), counted: uint64(rows), topThree: all}[kind]
				t.Raw = append(t.Raw, fill(spec, t.Shape[1:], xxhash.Sum64String(fmt.Sprint(hash(row), others)))...)
			}
		}
		response.Outputs = append(response.Outputs, t)
	}
	return response, nil
}

var errTooMany = errors.New("too many rows")

func anyModel(t *rapid.T) (*model, Options) {
	m, o := &model{maxRows: rapid.SampledFrom([]int{0, 0, 0, 1, 6, 7}).Draw(t, "maxRows")}, Options{}
	specs := func(prefix string, lowest int64) (list []tensor.Spec) {
		for i := range rapid.IntRange(1, 4).Draw(t, "tensors") {
			spec := tensor.Spec{Name: fmt.Sprint(prefix, i), Datatype: rapid.SampledFrom(tensor.Datatypes).Draw(t, "datatype")}
			spec.Shape = rapid.SliceOfN(rapid.Int64Range(lowest, 3), 0, 2).Draw(t, "dims")
			if rapid.IntRange(0, 4).Draw(t, "kind") < 4 {
				spec.Shape = append([]int64{tensor.Any}, spec.Shape...)
			}
			list = append(list, spec)
		}
		return list
	}
	m.Inputs, m.Outputs = specs("in", tensor.Any), specs("out", 0)
	withRows := false // an earlier input can have a row for each product
	for _, in := range m.Inputs {
		switch choice, free := rapid.IntRange(0, 7).Draw(t, "option"), m.MayHaveRows(m.Inputs, in.Name); {
		case choice == 7 && free:
			m.ignored = append(m.ignored, in.Name)
		case choice >= 5 && free:
			m.pooled = append(m.pooled, in.Name)
		case choice == 4:
			m.PerQuery = append(m.PerQuery, in.Name)
		case choice == 3 && free:
			o.Repeat = append(o.Repeat, in.Name)
		case choice == 2 && free && withRows:
			m.firstRow = append(m.firstRow, in.Name)
		default:
			withRows = withRows || free
		}
	}
	m.kinds = map[string]outputKind{}
	for _, out := range m.Outputs {
		m.kinds[out.Name] = outputKind(max(0, rapid.IntRange(0, 3*int(outputKinds)-1).Draw(t, "output")-2*int(outputKinds)))
	}
	o.PerQuery, o.MaxRows, o.PerRow = m.PerQuery, m.maxRows, []string{}
	// The operator declares some of what is true.
	for _, in := range m.Inputs {
		if declare := rapid.IntRange(0, 9).Draw(t, "declare") > 0; declare && m.byRow(in.Name) {
			o.PerRow = append(o.PerRow, in.Name)
		} else if declare && m.MayHaveRows(m.Inputs, in.Name) && !slices.Contains(o.Repeat, in.Name) {
			o.PerQuery = append(slices.Clip(o.PerQuery), in.Name)
		}
	}
	for _, out := range m.Outputs {
		if m.kinds[out.Name] == rowwise && m.MayHaveRows(m.Outputs, out.Name) && rapid.IntRange(0, 9).Draw(t, "declare") > 0 {
			o.PerRow = append(o.PerRow, out.Name)
		}
	}
	return m, o
}

func (m *model) anyRequest(t *rapid.T) *oip.Request {
	r, rows := new(oip.Request), rapid.Int64Range(1, 9).Draw(t, "rows")
	for _, spec := range rapid.Permutation(m.Inputs).Draw(t, "order") {
		shape := slices.Clone(spec.Shape)
		for i, d := range shape {
			if i == 0 && slices.Contains(m.firstRow, spec.Name) {
				shape[i] = 1
			} else if i == 0 && m.MayHaveRows(m.Inputs, spec.Name) && !m.byRow(spec.Name) {
				shape[i] = rapid.SampledFrom([]int64{rows, rows, 1, 4}).Draw(t, "length")
			} else if i == 0 && m.byRow(spec.Name) {
				shape[i] = rapid.SampledFrom([]int64{rows, rows, rows, 1}).Draw(t, "first")
			} else if d < 0 {
				shape[i] = rapid.Int64Range(1, 2).Draw(t, "free")
			}
		}
		r.Inputs = append(r.Inputs, oip.Tensor{Name: spec.Name, Datatype: spec.Datatype, Shape: shape, Raw: fill(spec, shape, rapid.Uint64Range(0, 3).Draw(t, "seed"))})
	}
	r.Outputs = rapid.SliceOfDistinct(rapid.SampledFrom(tensor.Names(m.Outputs)), rapid.ID).Draw(t, "outputs")
	return r
}

// codec returns one that has probed the model. Unless the options say otherwise, every row is declared independent.
func (m *model) codec(t rapid.TB, o Options) *Codec {
	calls := m.calls
	if o.PerRow == nil {
		o.PerRow = []string{tensor.Every}
	}
	c, err := New(oip.Metadata{Inputs: m.Inputs, Outputs: m.Outputs}, o)
	if err == nil {
		c, err = c.Probe(20, c.anyTrial(), m.infer)
	}
	m.calls = calls
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// anyTrial returns a ranking query with as many features as the model takes, since a random one may look like a ranker.
func (c *Codec) anyTrial() wire.Rows {
	for features := range 10 {
		trial := wire.Rows{Count: 1, Format: wire.Format{IDBytes: 8, Precision: c.Precision(), Features: uint16(features)}}
		trial.IDs, trial.Features = make([]byte, trial.Format.IDBytes), make([]byte, trial.Format.FeatureBytes())
		if c.Check([]wire.Rows{trial}) == nil {
			return trial
		}
	}
	return wire.Rows{}
}

// pack reads a request as a gateway does, by the signature that the worker declares.
func (c *Codec) pack(t rapid.TB, r *oip.Request) wire.Rows {
	p, err := tensor.SignatureOf(&wire.Model{Signature: c.Signature()}).Query(r.Inputs, r.Outputs)
	if err == nil {
		err = p.SetOptions(r.Options)
	}
	if err != nil {
		t.Fatal(err)
	}
	return p.Pack()
}

// The test plays the dispatcher: it cuts queries anywhere, scores some rows twice, and shuffles the parts into batches.
func TestAnyMergeAndSplitGivesTheServersOwnAnswer(t *testing.T) {
	type part struct{ query, from, count int }
	rapid.Check(t, func(t *rapid.T) {
		m, options := anyModel(t)
		c, requests := m.codec(t, options), rapid.SliceOfN(rapid.Custom(m.anyRequest), 1, 6).Draw(t, "requests")
		var parts []part
		queries, replies := make([]wire.Rows, len(requests)), make([][]byte, len(requests))
		for i, r := range requests {
			queries[i] = c.pack(t, r)
			for from, rows := 0, queries[i].Count; from < rows; {
				count := rows - from - rapid.IntRange(0, rows-from-1).Draw(t, "left")
				again := min(from, rapid.IntRange(0, 2).Draw(t, "again"))
				parts, from = append(parts, part{i, from - again, count + again}), from+count
			}
		}
		refused := map[int]bool{}
		for batches := slices.Collect(slices.Chunk(rapid.Permutation(parts).Draw(t, "parts"), rapid.IntRange(1, 12).Draw(t, "batch"))); len(batches) > 0; batches = batches[1:] {
			var rows []wire.Rows
			batch, overLimit := batches[0], (*oip.Request)(nil)
			for _, p := range batch {
				rows = append(rows, queries[p.query].Slice(p.from, p.count))
			}
			body, err := c.Run(rows, func(r *oip.Request) (*oip.Response, error) {
				response, err := m.infer(r)
				if errors.Is(err, errTooMany) {
					overLimit = r
				}
				return response, err
			})
			// Only a query that goes whole may be over the server's limit. The dispatcher then tries each of its batch alone.
			if overLimit != nil && slices.ContainsFunc(rows, func(p wire.Rows) bool { return isWhole(p, overLimit) }) && errors.Is(err, errTooMany) {
				if len(batch) == 1 {
					refused[batch[0].query] = true
				} else {
					batches = append(batches, slices.Collect(slices.Chunk(batch, 1))...)
				}
				continue
			}
			for _, p := range batch {
				piece := wire.Piece{From: p.from, Count: p.count}
				if err == nil {
					piece.Table, body, err = wire.CutTable(body, p.count)
				}
				encoded := make([]byte, piece.Size())
				piece.Put(encoded)
				replies[p.query] = append(replies[p.query], encoded...)
			}
			if err != nil || len(body) > 0 {
				t.Fatalf("%v, with %d bytes left", err, len(body))
			}
		}
		for i, r := range requests {
			_, err := m.infer(r)
			if whole := !queries[i].HasRowColumns(); refused[i] != (whole && errors.Is(err, errTooMany)) {
				t.Fatalf("query %d goes whole: %v; was refused: %v; and by itself gets %v", i, whole, refused[i], err)
			}
		}
		m.maxRows = 0
		for i, r := range requests {
			if refused[i] {
				continue
			}
			want, _ := m.infer(r)
			if got, err := tensor.Join(replies[i], queries[i].Count); err != nil || fmt.Sprint(got.Outputs) != fmt.Sprint(want.Outputs) {
				t.Fatalf("query %d got %v, %v; want %v", i, got, err, want.Outputs)
			}
		}
	})
}

// isWhole reports whether a request is a part that can't be divided.
func isWhole(rows wire.Rows, r *oip.Request) bool {
	p, _ := tensor.ReadPart(&rows)
	return !slices.Contains(p.ByRow, true) && reflect.DeepEqual(p.Inputs, r.Inputs)
}

func spec(name string, d tensor.Datatype, shape ...int64) tensor.Spec {
	return tensor.Spec{Name: name, Datatype: d, Shape: shape}
}

func recommender(userRows int64) *model {
	return &model{Signature: tensor.Signature{
		Inputs:  []tensor.Spec{spec("ids", tensor.Bytes, -1, 2), spec("user", tensor.Int8, userRows, 3)},
		Outputs: []tensor.Spec{spec("click", tensor.Float16, -1), spec("mean", tensor.Float32, 1)},
	}}
}

func (m *model) query(t *testing.T, rows int64, user uint64, outputs ...string) wire.Rows {
	return m.codec(t, Options{}).pack(t, &oip.Request{Outputs: outputs, Inputs: []oip.Tensor{
		{Name: "ids", Datatype: tensor.Bytes, Shape: []int64{rows, 2}, Raw: fill(m.Inputs[0], []int64{rows, 2}, 1)},
		{Name: "user", Datatype: tensor.Int8, Shape: []int64{1, 3}, Raw: fill(m.Inputs[1], []int64{3}, user)},
	}})
}

func TestQueriesShareARequestOnlyWhereThatIsSafe(t *testing.T) {
	for name, c := range map[string]struct {
		userRows int64
		repeat   []string
		rows     [3]int64
		users    [3]uint64
		output   string
		calls    int
	}{
		"one user":                     {1, nil, [3]int64{2, 1, 4}, [3]uint64{7, 7, 7}, "click", 1},
		"two users":                    {1, nil, [3]int64{2, 1, 4}, [3]uint64{7, 8, 7}, "click", 2},
		"broadcast":                    {-1, nil, [3]int64{2, 3, 4}, [3]uint64{7, 8, 9}, "click", 3},
		"repeated":                     {-1, []string{"user"}, [3]int64{2, 1, 4}, [3]uint64{7, 8, 9}, "click", 1},
		"single products":              {-1, nil, [3]int64{1, 1, 1}, [3]uint64{7, 8, 9}, "click", 1},
		"single, with a fixed user":    {1, nil, [3]int64{1, 1, 1}, [3]uint64{7, 7, 7}, "click", 1},
		"single after a broadcast":     {-1, nil, [3]int64{2, 1, 1}, [3]uint64{7, 8, 9}, "click", 2},
		"an output of the whole query": {1, nil, [3]int64{2, 2, 2}, [3]uint64{7, 7, 7}, "mean", 3},
	} {
		m := recommender(c.userRows)
		var parts []wire.Rows
		for i := range c.rows {
			parts = append(parts, m.query(t, c.rows[i], c.users[i], c.output))
		}
		if _, err := m.codec(t, Options{Repeat: c.repeat}).Run(parts, m.infer); err != nil || m.calls != c.calls {
			t.Errorf("%s: %d calls, %v; want %d", name, m.calls, err, c.calls)
		}
	}
}

// In a query of one product, an input for the whole query looks like any other.
func TestQueriesOfOneProductAreMergedOnlyWhereTheirRowsAreKnown(t *testing.T) {
	m := recommender(-1)
	sample := func(rows, userRows int) *oip.Request {
		query := m.query(t, int64(rows), 1, "click")
		p, _ := tensor.ReadPart(&query)
		p.Inputs[1] = p.Inputs[1].Pad(userRows)
		return &oip.Request{Inputs: p.Inputs, Outputs: p.Outputs}
	}
	for name, c := range map[string]struct {
		options  Options
		firstRow []string
		calls    int
	}{
		"no declaration":           {Options{PerRow: []string{}}, nil, 3},
		"per_query":                {Options{PerQuery: []string{"user"}}, []string{"user"}, 2},
		"per_row, by mistake":      {Options{}, []string{"user"}, 3},
		"a limit on rows":          {Options{MaxRows: 8}, []string{"user"}, 3},
		"a sample of one product":  {Options{Sample: sample(1, 1)}, []string{"user"}, 3},
		"a sample that broadcasts": {Options{Sample: sample(2, 1)}, []string{"user"}, 3},
		"a sample with every row":  {Options{Sample: sample(2, 2)}, nil, 1},
		"repeat, by mistake":       {Options{Repeat: []string{"user"}}, []string{"user"}, 3},
		"repeat":                   {Options{Repeat: []string{"user"}, PerRow: []string{"ids", "click"}}, nil, 1},
	} {
		m.firstRow = c.firstRow
		parts, want := []wire.Rows{m.query(t, 1, 7, "click"), m.query(t, 1, 8, "click"), m.query(t, 1, 7, "click")}, []byte(nil)
		for i := range parts {
			p, _ := tensor.ReadPart(&parts[i])
			parts[i] = m.codec(t, c.options).pack(t, request(p))
			alone, _ := m.codec(t, c.options).Run(parts[i:i+1], m.infer)
			want = append(want, alone...)
		}
		m.calls = 0
		if got, err := m.codec(t, c.options).Run(parts, m.infer); err != nil || !slices.Equal(got, want) || m.calls != c.calls {
			t.Errorf("%s: got %x in %d calls, %v; want %x in %d", name, got, m.calls, err, want, c.calls)
		}
	}
}

func TestRankingQueriesKeepToPerQuery(t *testing.T) {
	metadata := oip.Metadata{
		Inputs:  []tensor.Spec{spec("shopper", oip.Int64, -1), spec("products", oip.Uint32, -1)},
		Outputs: []tensor.Spec{spec("scores", oip.Float32, -1)},
	}
	parts := []wire.Rows{
		{Shopper: 7, Count: 2, Format: wire.Format{IDBytes: 4}, IDs: make([]byte, 8)},
		{Shopper: 8, Count: 1, Format: wire.Format{IDBytes: 4}, IDs: make([]byte, 4)},
	}
	for name, want := range map[string][]uint64{"shopper": {7, 8}, "products": {7, 7, 8}, "scores": {7, 7, 8}} {
		c, err := New(metadata, Options{PerQuery: []string{name}, PerRow: []string{tensor.Every}})
		if err != nil {
			t.Fatal(err)
		}
		var shoppers []uint64
		calls := 0
		err = c.Check(parts)
		if err == nil {
			_, err = c.Run(parts, func(r *oip.Request) (*oip.Response, error) {
				calls++
				shoppers, _ = r.Inputs[0].AppendUint64s(shoppers)
				return &oip.Response{Outputs: []oip.Tensor{{Name: "scores", Datatype: oip.Float32, Shape: r.Inputs[1].Shape, Raw: r.Inputs[1].Raw}}}, nil
			})
		}
		if !slices.Equal(shoppers, want) || err != nil || calls != 2 {
			t.Errorf("per_query=%s: the model got the shoppers %v, %v; want %v", name, shoppers, err, want)
		}
	}
}

func TestSampleBatchesCostWhatRealQueriesWould(t *testing.T) {
	m := recommender(-1)
	query := m.query(t, 4, 7, "click")
	p, _ := tensor.ReadPart(&query)
	sample := &oip.Request{Inputs: p.Inputs, Outputs: p.Outputs}
	for _, c := range []struct {
		options Options
		calls   int
	}{{Options{}, 1}, {Options{PerRow: []string{}, Sample: sample}, 1}, {Options{Sample: sample}, 3}, {Options{Sample: sample, Repeat: []string{"user"}}, 1}} {
		codec, products := m.codec(t, c.options), 0
		m.calls = 0
		for _, p := range codec.Sample(10, 5) {
			products += p.Count
		}
		if _, err := codec.Run(codec.Sample(10, 5), m.infer); err != nil || products != 10 || m.calls != c.calls {
			t.Errorf("%+v: %d products in %d calls, %v", c.options, products, m.calls, err)
		}
	}
}

func TestFaultsAreBlamedOnTheirCause(t *testing.T) {
	m := recommender(1)
	parts := []wire.Rows{m.query(t, 3, 7, "click")}
	for cause, spoil := range map[string]func(r *oip.Response){
		`no output "click"`:            func(r *oip.Response) { r.Outputs = nil },
		"a row for each of 3 products": func(r *oip.Response) { r.Outputs[0] = r.Outputs[0].Slice(0, 2) },
	} {
		_, err := m.codec(t, Options{}).Run(parts, func(r *oip.Request) (*oip.Response, error) {
			response, _ := m.infer(r)
			spoil(response)
			return response, nil
		})
		if _, ok := errors.AsType[AnswerError](err); !ok || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %s", err, cause)
		}
	}
	_, err := m.codec(t, Options{PerRow: []string{}}).Run(parts, m.infer)
	if _, ok := errors.AsType[InputError](err); !ok || !strings.Contains(err.Error(), "needs it whole") {
		t.Errorf("a query that was cut by another signature: %v", err)
	}
	if err := m.codec(t, Options{}).Check([]wire.Rows{{Count: 1, Format: wire.Format{IDBytes: 4}}}); err == nil || !strings.Contains(err.Error(), `["ids" "user"]`) {
		t.Errorf("a ranking query: %v", err)
	}
	for cause, o := range map[string]Options{
		`per_query names "x"`: {PerQuery: []string{"x"}}, `per_row names "x"`: {PerRow: []string{"x"}}, `per_row names "mean", so`: {PerRow: []string{"mean"}},
		`repeat names "x"`: {Repeat: []string{"x"}}, "must be -1": {Repeat: []string{"user"}},
		`the sample request: input "ids" is missing`: {Sample: new(oip.Request)},
	} {
		if _, err := New(oip.Metadata{Inputs: m.Inputs, Outputs: m.Outputs}, o); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %s", err, cause)
		}
	}
}

// The server's score is the product's ID, and it records the shapes that it gets.
func TestRankingQueriesFitTheServersLimits(t *testing.T) {
	rank := func(shopper uint64, ids ...byte) wire.Rows {
		r := wire.Rows{Shopper: shopper, Count: len(ids), Format: wire.Format{IDBytes: 4}}
		for _, id := range ids {
			r.IDs = append(r.IDs, id, 0, 0, 0)
		}
		return r
	}
	for name, c := range map[string]struct {
		shopper, products int64
		maxRows           int
		want              [][2]int // the rows of shoppers and of products in each request
	}{
		"any size":       {-1, -1, 0, [][2]int{{5, 5}}},
		"max_batch_size": {-1, -1, 2, [][2]int{{2, 2}, {2, 2}, {1, 1}}},
		"a fixed size":   {4, 4, 0, [][2]int{{4, 4}, {4, 4}}},
		"one shopper":    {1, -1, 0, [][2]int{{1, 3}, {1, 2}}},
	} {
		codec, err := New(oip.Metadata{Inputs: []tensor.Spec{spec("shopper", oip.Int64, c.shopper), spec("products", oip.Uint32, c.products)}}, Options{MaxRows: c.maxRows, PerRow: []string{tensor.Every}})
		if err != nil {
			t.Fatal(err)
		}
		var got [][2]int
		body, err := codec.Run([]wire.Rows{rank(7, 1, 2, 3), rank(8, 4, 5)}, func(r *oip.Request) (*oip.Response, error) {
			got = append(got, [2]int{r.Inputs[0].Rows(), r.Inputs[1].Rows()})
			return &oip.Response{Outputs: []oip.Tensor{{Name: "predict", Datatype: oip.Float32, Shape: r.Inputs[1].Shape, Raw: slices.Clone(r.Inputs[1].Raw)}}}, r.Inputs[0].Check()
		})
		if err != nil || !reflect.DeepEqual(got, c.want) || !slices.Equal(body, rank(0, 1, 2, 3, 4, 5).IDs) {
			t.Errorf("%s: requests %v, scores %v, %v", name, got, body, err)
		}
	}
}

var everyRow = tensor.Rowwise{RowInputs: []string{tensor.Every}, RowOutputs: []string{tensor.Every}}

// FuzzRun gives a worker whatever a dispatcher would let through.
func FuzzRun(f *testing.F) {
	m := recommender(-1)
	m.Rowwise = everyRow
	p, _ := m.Query([]oip.Tensor{
		{Name: "ids", Datatype: tensor.Bytes, Shape: []int64{2, 2}, Raw: fill(m.Inputs[0], []int64{4}, 1)},
		{Name: "user", Datatype: tensor.Int8, Shape: []int64{1, 3}, Raw: []byte("abc")},
	}, []string{"click"})
	f.Add([]byte(wire.TableOf(p.Pack().Columns)), uint8(2), uint8(1))
	f.Fuzz(func(t *testing.T, data []byte, rows, cut uint8) {
		table, _, err := wire.CutTable(data, int(rows))
		if err != nil {
			return
		}
		query, from := wire.Rows{Count: int(rows), Format: wire.Columnar, Columns: slices.Collect(table.Columns(int(rows)))}, int(cut%rows)
		parts := []wire.Rows{query, query.Slice(from, query.Count-from)}
		for _, metadata := range []oip.Metadata{{}, {Inputs: m.Inputs, Outputs: m.Outputs}} {
			c, _ := New(metadata, Options{PerRow: everyRow.RowInputs, Repeat: []string{"user"}, MaxRows: 3})
			body, err := c.Run(parts, m.infer)
			for i := 0; i < len(parts) && err == nil; i++ {
				_, body, err = wire.CutTable(body, parts[i].Count)
				if err != nil {
					t.Fatalf("part %d: %v", i, err)
				}
			}
		}
	})
}

// BenchmarkQuery is all the work on the tensors of one DLRM-shaped query, which shares its batch with three others:
// packing, merging, splitting and joining.
func BenchmarkQuery(b *testing.B) {
	m := &model{Signature: tensor.Signature{
		Inputs:  []tensor.Spec{spec("dense", oip.Float32, -1, 13), spec("sparse", oip.Int64, -1, 26), spec("user", oip.Float32, -1, 16)},
		Outputs: []tensor.Spec{spec("click", oip.Float32, -1), spec("purchase", oip.Float32, -1)},
	}}
	const queries = 4
	m.Rowwise = everyRow
	for _, rows := range []int64{15, 250} {
		request, outputs := new(oip.Request), []oip.Tensor(nil)
		for i, shape := range [][]int64{{rows, 13}, {rows, 26}, {1, 16}} {
			request.Inputs = append(request.Inputs, oip.Tensor{Name: m.Inputs[i].Name, Datatype: m.Inputs[i].Datatype, Shape: shape, Raw: fill(m.Inputs[i], shape, 1)})
		}
		for _, o := range m.Outputs {
			outputs = append(outputs, oip.Tensor{Name: o.Name, Datatype: o.Datatype, Shape: []int64{queries * rows}, Raw: make([]byte, 4*queries*rows)})
		}
		b.Run(fmt.Sprint("products=", rows), func(b *testing.B) {
			c, parts, reply := m.codec(b, Options{Repeat: []string{"user"}}), make([]wire.Rows, queries), make([]byte, 1<<16)
			for n := 0; n < b.N; n += queries {
				for i := range parts {
					p, _ := m.Query(request.Inputs, nil)
					parts[i] = p.Pack()
				}
				body, err := c.Run(parts, func(*oip.Request) (*oip.Response, error) { return &oip.Response{Outputs: outputs}, nil })
				for i := 0; i < queries && err == nil; i++ {
					piece := wire.Piece{Count: int(rows)}
					piece.Table, body, _ = wire.CutTable(body, piece.Count)
					piece.Put(reply)
					_, err = tensor.Join(reply[:piece.Size()], piece.Count)
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
