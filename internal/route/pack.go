package route

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"larkspur/internal/wire"
)

// Pack turns an application's query into one to Send, or names the limit that it breaks. features holds the same
// number of values for each product, one product after another. The caller still sets Handle and Due.
func Pack(id string, shopper uint64, products []uint64, features []float32, deadline time.Duration) (Query, error) {
	n := len(products)
	width := len(features) / max(n, 1)
	switch {
	case len(id) > wire.MaxIDBytes:
		return Query{}, fmt.Errorf("an ID may have %d bytes, and this one has %d", wire.MaxIDBytes, len(id))
	case n > 0 && width*n != len(features):
		return Query{}, fmt.Errorf("%d features can't be shared evenly among %d products", len(features), n)
	case width > wire.MaxFeatures:
		return Query{}, fmt.Errorf("a product may have %d features, and these have %d", wire.MaxFeatures, width)
	}
	rows := wire.Rows{Shopper: shopper, Count: n, Format: wire.Format{IDBytes: 4, Features: uint16(width)}}
	if slices.ContainsFunc(products, func(p uint64) bool { return p > math.MaxUint32 }) {
		rows.Format.IDBytes = 8
	}
	if n <= wire.MaxProducts {
		rows.Data = packRows(products, features, rows.Format)
	}
	err := (&wire.Query{Deadline: deadline, Rows: rows}).Check()
	return Query{Key: wire.Key(id), generatedForm: hasGeneratedForm(id), Deadline: deadline, Rows: rows}, err
}

func packRows(products []uint64, features []float32, f wire.Format) []byte {
	b, width := make([]byte, 0, len(products)*f.RowBytes()), int(f.Features)
	for i, p := range products {
		if f.IDBytes == 4 {
			b = binary.LittleEndian.AppendUint32(b, uint32(p))
		} else {
			b = binary.LittleEndian.AppendUint64(b, p)
		}
		for _, v := range features[i*width : (i+1)*width] {
			b = binary.LittleEndian.AppendUint32(b, math.Float32bits(v))
		}
	}
	return b
}
