package stock

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/route"
	"larkspur/lab/twotower"
)

// The default model and its outputs, as the manual names them.
const (
	modelName     = "ranker"
	scoresName    = "scores"
	positionsName = "positions"
)

// call is one query on its way.
type call struct {
	handle  uint64
	giveUp  time.Time
	request oip.Request
	inputs  [4]oip.Tensor
	shapes  [4]int64 // 1, the products, the features of each, and the request bytes
	own     bool     // the inputs are the model's own tensors
	hollow  bool     // its rows have only a size, so its tensors are filler, and its scores aren't checked
	// anywhere says that it is a second copy of its ID, which is as likely to go to any gateway.
	anywhere bool
	// These hold a ranking query's tensors, and keep their memory for the next.
	ids, kept []byte
}

var spareCalls = sync.Pool{New: func() any { return new(call) }}

// recycle lets a later query use the call's memory. Nothing may refer to its request any more.
func (c *call) recycle() { spareCalls.Put(c) }

// keep copies the tensors, which the query only lends, for a transport that sends them later.
func (c *call) keep() {
	if c.own || c.hollow {
		return // a reference.Set keeps them, or they never change
	}
	for i := range c.request.Inputs {
		input, start := &c.request.Inputs[i], len(c.kept)
		c.kept = append(c.kept, input.Raw...)
		input.Raw = slices.Clip(c.kept[start:])
	}
}

// idOf spells a query's ID. A timed one is a ULID, whose random part has the key in hexadecimal digits.
func idOf(q *route.Query) string {
	const alphabet, timeChars = "0123456789ABCDEFGHJKMNPQRSTVWXYZ", 10
	key, milliseconds := hex.EncodeToString(binary.BigEndian.AppendUint64(nil, q.Key)), 1000*uint64(q.Digest.Born())
	if milliseconds == 0 {
		return key
	}
	var born [timeChars]byte
	for i := range born {
		born[i] = alphabet[milliseconds>>(5*(timeChars-1-i))%32]
	}
	return wire.TimedPrefix + string(born[:]) + key
}

// newCall turns a query into a request with the datatypes that the model's metadata asks for. It refers to the query's rows.
func newCall(q *route.Query, model string, giveUp time.Time) *call {
	rows := &q.Rows
	c := spareCalls.Get().(*call)
	*c = call{handle: q.Handle, giveUp: giveUp, own: rows.Format.IsColumnar(), hollow: rows.Format == wire.Format{}, ids: c.ids[:0], kept: c.kept[:0]}
	if c.hollow {
		c.kept = nil // or every pooled call would come to hold the room of the largest query
	}
	c.shapes = [4]int64{1, int64(rows.Count)}
	c.request = oip.Request{Model: model, ID: idOf(q), Timeout: q.Deadline}
	c.request.LeastScored = float64(q.Least) / float64(rows.Count)
	c.request.Top = q.Top
	if c.own {
		part, _ := tensor.ReadPart(rows) // a reference.Set has packed them, and keeps them
		c.request.Inputs, c.request.Outputs = part.Inputs, part.Outputs
		return c
	}
	ids := binary.LittleEndian.AppendUint64(slices.Grow(c.ids, 8+8*rows.Count), rows.Shopper)
	for i := range rows.Count {
		product := uint64(twotower.Filler)
		if !c.hollow {
			product = rows.Product(i)
		}
		ids = binary.LittleEndian.AppendUint64(ids, product)
	}
	c.ids = ids
	c.request.Inputs = append(c.inputs[:0],
		oip.Tensor{Name: "shopper", Datatype: oip.Uint64, Shape: c.shapes[:1], Raw: ids[:8]},
		oip.Tensor{Name: "products", Datatype: oip.Uint64, Shape: c.shapes[1:2], Raw: ids[8:]})
	if !c.hollow {
		c.addTensors(rows.Features, int(rows.Format.Features), rows.Format.Precision, tensor.RequestBytes(rows))
	}
	return c
}

// addTensors adds a ranking query's optional inputs, if they aren't empty.
func (c *call) addTensors(features []byte, perProduct int, precision wire.Precision, request []byte) {
	c.shapes[2], c.shapes[3] = int64(perProduct), int64(len(request))
	if perProduct > 0 {
		c.request.Inputs = append(c.request.Inputs, oip.Tensor{Name: "features", Datatype: oip.Float(precision), Shape: c.shapes[1:3], Raw: features})
	}
	if len(request) > 0 {
		c.request.Inputs = append(c.request.Inputs, oip.Tensor{Name: "request_bytes", Datatype: tensor.Uint8, Shape: c.shapes[3:], Raw: request})
	}
}

// predicted returns the result for an answer with scores. If the answer is for another ID, or a ranking query's scores aren't
// one for each product, the result has none, which counts as wrong.
func (c *call) predicted(id, version string, parameter func(name string) string, outputs []oip.Tensor) *route.Result {
	r := &route.Result{Dispatcher: parameter("dispatcher")}
	r.Outcome, r.Model = wire.Predicted, wire.Model{Name: strings.TrimSuffix(parameter("scored_by"), "/"+version), Version: version}
	r.Version, _ = strconv.ParseUint(parameter("config_version"), 10, 64) // 0 is a version that no controller saved
	rows := c.shapes[1]
	if c.request.LeastScored > 0 {
		rows, _ = strconv.ParseInt(parameter("scored_products"), 10, 64) // 0 if it is missing
	}
	if stages := parameter("stages"); stages != "" {
		r.Ranked, rows, outputs = readRanked(stages, parameter("fallback"), outputs)
	}
	if rows != c.shapes[1] {
		r.Scored = int(rows)
	}
	switch {
	case id != c.request.ID || rows < 1:
	case c.own:
		whole := wire.Piece{Count: int(rows), Table: wire.NewTable(nil)}
		for i := range outputs {
			whole.Table = whole.Table.Add(outputs[i].Column(false))
		}
		r.Body = make([]byte, whole.Size())
		whole.Put(r.Body)
	case len(outputs) == 1 && outputs[0].Name == scoresName && slices.Equal(outputs[0].Shape, []int64{rows}):
		if precision, err := outputs[0].Precision(); err == nil {
			r.Model.Scores, r.Body = precision, outputs[0].Raw
		}
	}
	switch { // the right answer to hollow rows has no body
	case c.hollow && len(r.Body) > 0:
		r.Body = nil
	case c.hollow:
		r.Body = []byte("the answer has another ID, or the wrong shape")
	}
	return r
}

// readRanked reads what an answer says of its stages, and takes its positions out of its outputs. rows is 0 if it is malformed.
func readRanked(stages, fallback string, outputs []oip.Tensor) (r *wire.Ranked, rows int64, rest []oip.Tensor) {
	r = &wire.Ranked{FellBack: fallback == "true"}
	for call := range strings.SplitSeq(stages, ",") {
		id, count, _ := strings.Cut(call, ":")
		name, version, _ := strings.Cut(id, "/")
		scored, _ := strconv.Atoi(count) // no stage may score 0 rows
		r.Stages, rows = append(r.Stages, wire.Scoring{Model: wire.Model{Name: name, Version: version}, Rows: scored}), int64(scored)
	}
	const positionBytes = 4
	for _, output := range outputs {
		if output.Name != positionsName {
			rest = append(rest, output)
			continue
		}
		rows = int64(len(output.Raw) / positionBytes)
		if output.Datatype != tensor.Int32 || !slices.Equal(output.Shape, []int64{rows}) {
			return r, 0, nil
		}
		for b := range slices.Chunk(output.Raw[:positionBytes*rows], positionBytes) {
			r.Positions = append(r.Positions, uint16(min(binary.LittleEndian.Uint32(b), math.MaxUint16)))
		}
	}
	return r, rows, rest
}

// failures has the outcome that goes with each way in which a gateway's error text can start.
var failures = []struct {
	prefix  string
	outcome wire.Outcome
}{
	{"overloaded", wire.Overloaded}, {"deadline exceeded", wire.DeadlineExceeded}, {"duplicate ID", wire.Duplicate},
	{"unavailable", wire.Unavailable}, {"invalid", wire.Invalid}, {"too large", wire.Invalid}, {"not found", wire.Invalid},
	{"Request for unknown model", wire.Invalid},
	{"unauthenticated", wire.Invalid}, {"model error", wire.ModelError},
}

// failed returns the result for an error's text. One that no gateway gave comes from the client library.
func failed(text string) *route.Result {
	for _, f := range failures {
		if strings.HasPrefix(text, f.prefix) {
			return &route.Result{Reply: wire.Reply{Outcome: f.outcome}}
		}
	}
	return lost()
}

// lost returns the result for a call that timed out, or whose connection broke.
func lost() *route.Result { return new(route.LocalResult(0, wire.DeadlineExceeded, nil)) }
