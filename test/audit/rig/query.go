package rig

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"larkspur/test/audit/judge"
)

// firstModel is what simulated machines run at the start.
const firstModel = "two-tower/1"

var le = binary.LittleEndian

// query is what every attempt of an ID holds.
type query struct {
	id       uint64
	shopper  uint64
	products []uint64
	deadline time.Duration
	features []float64 // one for each product, if the model is the audit's own
	model    string    // if it isn't for the default one
	version  string    // of the model, if the request is to name one
	tensors  bool      // it holds the model's own tensors, with a shopper in every row
	tenant   *Tenant   // if it isn't the default one
	unnamed  bool      // it is sent without an ID
	alias    string    // the ID that the cluster generated for it
}

func newQuery(id uint64, size int, deadline time.Duration, r *rand.Rand) *query {
	q := &query{id: id, shopper: r.Uint64(), products: make([]uint64, size), deadline: deadline}
	shift := 32 * r.IntN(2) // IDs that fit in 4 bytes travel differently
	for i := range q.products {
		q.products[i] = r.Uint64() >> shift
	}
	return q
}

// name is the ID that is sent.
func (q *query) name() string {
	if q.unnamed {
		return ""
	}
	return cmp.Or(q.alias, "audit-"+strconv.FormatUint(q.id, 10))
}

// reply is what came back by any interface.
type reply struct {
	outcome          judge.Outcome
	scores           []float64
	id, model        string // model is NAME/VERSION
	dispatcher, text string
	version          uint64
	local            bool
	written          time.Duration // see judge.Attempt
}

func embed(id, salt uint64) (tower [8]int) {
	x := (id ^ salt) * 0x9E3779B97F4A7C15
	x = (x ^ x>>32) * 0xD6E8FEB86659FD93
	x ^= x >> 32
	for i := range tower {
		tower[i] = int(x>>(8*i)&127) - 64
	}
	return tower
}

// twoTower is the formula in docs/model.md.
func twoTower(shopper, product uint64) float64 {
	var dot int
	s := embed(shopper, 0x53484F5050455253)
	for i, p := range embed(product, 0x50524F4455435453) {
		dot += s[i] * p
	}
	return float64(dot) / 4096
}

// right checks every score against the version of the model that the reply names.
func (q *query) right(r reply) bool {
	if len(r.scores) != len(q.products) {
		return false
	}
	for i, id := range q.products {
		want := twoTower(q.shopper^salt(r.model), id)
		if q.features != nil {
			want = ownScore(r.model, q.shopper, id, q.features[i])
		}
		if r.scores[i] != want {
			return false
		}
	}
	return true
}

// salt is what a simulated version that was rolled out mixes into the shopper, by docs/model.md.
func salt(model string) uint64 {
	if model == firstModel {
		return 0
	}
	return xxhash.Sum64String(model)
}

// wellNamed checks that the reply names the model and any version that were asked for. A simulated version other than
// the first must be among those rolled out.
func (q *query) wellNamed(r reply, rolledOut func(model string) bool) bool {
	name, version, _ := strings.Cut(r.model, "/")
	switch {
	case version == "" || version != cmp.Or(q.version, version):
		return false
	case q.features != nil:
		return name == modelName
	case r.model == firstModel:
		return q.model == ""
	}
	return name == q.route() && rolledOut(r.model)
}

// route is the model's name in a stock request.
func (q *query) route() string {
	if q.tensors {
		return modelName
	}
	return cmp.Or(q.model, "ranker")
}

// shoppers is the input of that name.
func (q *query) shoppers() []uint64 {
	if q.tensors {
		return slices.Repeat([]uint64{q.shopper}, len(q.products))
	}
	return []uint64{q.shopper}
}

// named joins a stock reply's two names for its model, which must agree.
func named(scoredBy, version string) string {
	if strings.HasSuffix(scoredBy, "/"+version) {
		return scoredBy
	}
	return scoredBy + " or " + version
}

func rawIDs(ids ...uint64) (raw []byte) {
	for _, id := range ids {
		raw = le.AppendUint64(raw, id)
	}
	return raw
}

func rawFloats(values []float64) (raw []byte) {
	for _, v := range values {
		raw = le.AppendUint64(raw, math.Float64bits(v))
	}
	return raw
}

func floats(datatype string, raw []byte) (values []float64) {
	for ; datatype == "FP32" && len(raw) >= 4; raw = raw[4:] {
		values = append(values, float64(math.Float32frombits(le.Uint32(raw))))
	}
	for ; datatype == "FP64" && len(raw) >= 8; raw = raw[8:] {
		values = append(values, math.Float64frombits(le.Uint64(raw)))
	}
	return values
}

func widen(values []float32) (wide []float64) {
	for _, v := range values {
		wide = append(wide, float64(v))
	}
	return wide
}
