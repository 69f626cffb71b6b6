package route

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"
	"unsafe"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// Ranking is an application's ranking query.
type Ranking[F float32 | float64] struct {
	ID       string
	Shopper  uint64
	Products []uint64
	// Features holds the same number of values for each product, one product after another.
	Features []F
	Extras   *tensor.Extras // nil for none
	Deadline time.Duration
}

// Pack is Ranking.Pack for a query with FP32 features and no extras.
func Pack(id string, shopper uint64, products []uint64, features []float32, deadline time.Duration) (Query, error) {
	r := Ranking[float32]{ID: id, Shopper: shopper, Products: products, Features: features, Deadline: deadline}
	return r.Pack(nil)
}

// Pack returns the query to Send, or names the limit that it breaks. It puts the IDs in the buffer, if they fit. The rows
// point at the features and the request bytes. The caller still sets Handle and Due.
func (r *Ranking[F]) Pack(buffer []byte) (Query, error) {
	id, products, features, precision := r.ID, r.Products, r.Features, wire.FP32
	if _, wide := any(*new(F)).(float64); wide {
		precision = wire.FP64
	}
	n := len(products)
	width := len(features) / max(n, 1)
	switch {
	case n > 0 && width*n != len(features):
		return Query{}, fmt.Errorf("%d features can't be shared evenly among %d products", len(features), n)
	case width > wire.MaxFeatures:
		return Query{}, fmt.Errorf("a product may have %d features, and these have %d", wire.MaxFeatures, width)
	}
	rows := wire.Rows{Shopper: r.Shopper, Count: n, Format: wire.Format{IDBytes: 4, Precision: precision, Features: uint16(width)}}
	rows.Features = littleEndian(features)
	if n <= wire.MaxProducts {
		rows.IDs, rows.Format.IDBytes = packIDs(buffer, products)
	}
	if r.Extras != nil {
		if err := r.Extras.Parameters.Check(); err != nil {
			return Query{}, err
		}
		r.Extras.AppendTo(&rows)
	}
	return NewQuery(id, &rows, r.Deadline)
}

// NewQuery returns the query to Send for those rows, or names the limit that it breaks. The caller still sets Handle and Due.
func NewQuery(id string, rows *wire.Rows, deadline time.Duration) (Query, error) {
	if len(id) > wire.MaxIDBytes {
		return Query{}, errLongID(id)
	}
	q := Identify(id)
	q.Deadline, q.Rows = deadline, *rows
	return q, (&wire.Query{Deadline: deadline, Rows: *rows}).Check()
}

// Identify returns a query that has nothing but its ID.
func Identify(id string) Query {
	return Query{Key: wire.Key(id), Digest: wire.DigestOf(id), generatedForm: hasGeneratedForm(id)}
}

// packIDs gives each ID 4 bytes if they all fit, and otherwise 8.
func packIDs(buffer []byte, products []uint64) (ids []byte, idBytes uint8) {
	var anyBits uint64
	ids = slices.Grow(buffer[:0], 4*len(products))[:4*len(products)]
	for i, p := range products {
		anyBits |= p
		binary.LittleEndian.PutUint32(ids[4*i:4*i+4:4*i+4], uint32(p))
	}
	if anyBits > math.MaxUint32 {
		return append(ids[:0], littleEndian(products)...), 8
	}
	return ids, 4
}

var hostIsLittleEndian = binary.NativeEndian.Uint16([]byte{1, 0}) == 1

// littleEndian returns the values as they are sent. On a little-endian host that is their own memory.
func littleEndian[T uint64 | float32 | float64](values []T) []byte {
	if hostIsLittleEndian {
		return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(T(0))))
	}
	b, _ := binary.Append(nil, binary.LittleEndian, values) // it fails only for a type with no fixed size
	return b
}
