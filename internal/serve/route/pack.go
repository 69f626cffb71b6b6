package route

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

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

// Pack returns the query to Send, or names the limit that it breaks. It puts the payload in the buffer, if that fits. The
// caller still sets Handle and Due.
func (r *Ranking[F]) Pack(buffer []byte) (Query, error) {
	id, products, features, precision := r.ID, r.Products, r.Features, wire.FP32
	if _, wide := any(*new(F)).(float64); wide {
		precision = wire.FP64
	}
	n := len(products)
	width := len(features) / max(n, 1)
	switch {
	case len(id) > wire.MaxIDBytes:
		return Query{}, errLongID(id)
	case n > 0 && width*n != len(features):
		return Query{}, fmt.Errorf("%d features can't be shared evenly among %d products", len(features), n)
	case width > wire.MaxFeatures:
		return Query{}, fmt.Errorf("a product may have %d features, and these have %d", wire.MaxFeatures, width)
	}
	rows := wire.Rows{Shopper: r.Shopper, Count: n, Format: wire.Format{IDBytes: 4, Precision: precision, Features: uint16(width)}}
	var anyBits uint64
	for _, p := range products {
		anyBits |= p
	}
	if anyBits > math.MaxUint32 {
		rows.Format.IDBytes = 8
	}
	if r.Extras != nil {
		if err := r.Extras.Parameters.Check(); err != nil {
			return Query{}, err
		}
	}
	switch {
	case n > wire.MaxProducts:
	case r.Extras == nil:
		rows.Data = packRows(buffer, products, features, rows.Format)
	default:
		buffer = slices.Grow(buffer[:0], n*rows.Format.RowBytes()+r.Extras.Size())
		rows.Data = packRows(buffer, products, features, rows.Format)
		r.Extras.AppendTo(&rows)
	}
	err := (&wire.Query{Deadline: r.Deadline, Rows: rows}).Check()
	q := Identify(id)
	q.Deadline, q.Rows = r.Deadline, rows
	return q, err
}

// Identify returns a query that has nothing but its ID.
func Identify(id string) Query { return Query{Key: wire.Key(id), generatedForm: hasGeneratedForm(id)} }

func packRows[F float32 | float64](buffer []byte, products []uint64, features []F, f wire.Format) []byte {
	b, width := slices.Grow(buffer[:0], len(products)*f.RowBytes()), int(f.Features)
	if width == 0 && f.IDBytes == 4 { // the usual case, in a third of the time
		b = b[:4*len(products)]
		for i, p := range products {
			binary.LittleEndian.PutUint32(b[4*i:4*i+4:4*i+4], uint32(p))
		}
		return b
	}
	for i, p := range products {
		if f.IDBytes == 4 {
			b = binary.LittleEndian.AppendUint32(b, uint32(p))
		} else {
			b = binary.LittleEndian.AppendUint64(b, p)
		}
		if width == 0 {
			continue
		}
		row := features[i*width : (i+1)*width]
		if f.Precision == wire.FP32 {
			for _, v := range row {
				b = binary.LittleEndian.AppendUint32(b, math.Float32bits(float32(v)))
			}
			continue
		}
		for _, v := range row {
			b = binary.LittleEndian.AppendUint64(b, math.Float64bits(float64(v)))
		}
	}
	return b
}
