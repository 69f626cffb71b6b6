package rig

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"larkspur/test/audit/judge"
)

var le = binary.LittleEndian

// query is what every copy of an ID holds.
type query struct {
	id       uint64
	shopper  uint64
	products []uint64
	deadline time.Duration
}

func newQuery(id uint64, size int, deadline time.Duration, r *rand.Rand) *query {
	q := &query{id: id, shopper: r.Uint64(), products: make([]uint64, size), deadline: deadline}
	shift := 32 * r.IntN(2) // IDs that fit in 4 bytes travel differently
	for i := range q.products {
		q.products[i] = r.Uint64() >> shift
	}
	return q
}

func (q *query) name() string { return "audit-" + strconv.FormatUint(q.id, 10) }

// reply is what came back by any interface.
type reply struct {
	outcome          judge.Outcome
	scores           []float32
	dispatcher, text string
	version          uint64
	local            bool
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

// right checks scores by the formula in docs/model.md.
func (q *query) right(scores []float32) bool {
	if len(scores) != len(q.products) {
		return false
	}
	shopper := embed(q.shopper, 0x53484F5050455253)
	for i, id := range q.products {
		var dot int
		for j, p := range embed(id, 0x50524F4455435453) {
			dot += shopper[j] * p
		}
		if scores[i] != float32(dot)/4096 {
			return false
		}
	}
	return true
}

func rawIDs(ids ...uint64) (raw []byte) {
	for _, id := range ids {
		raw = le.AppendUint64(raw, id)
	}
	return raw
}

func floats(raw []byte) (scores []float32) {
	for ; len(raw) >= 4; raw = raw[4:] {
		scores = append(scores, math.Float32frombits(le.Uint32(raw)))
	}
	return scores
}
