package oip

import (
	"math"
	"slices"
)

// PackIDs returns a tensor of products as the IDs of a ranking query, with 4 bytes each if they all fit, and otherwise 8.
// They lie in the tensor if it has that form, and otherwise in room if that is large enough. IDs are all the bytes of a query
// without features, and halving them here costs less than sending them on whole.
func PackIDs(room []byte, t *Tensor) (ids []byte, idBytes uint8, err error) {
	wide := t.Raw
	switch t.Datatype {
	case Uint32:
		return t.Raw, 4, nil
	case Uint64, Int64:
	default:
		wide, err = widen(t)
		if err != nil {
			return nil, 0, err
		}
	}
	ids = slices.Grow(room[:0], len(wide)/2)[:len(wide)/2]
	switch anyBits := lowHalves(ids, wide); {
	case anyBits <= math.MaxUint32:
		return ids, 4, nil
	case anyBits > math.MaxInt64 && t.Datatype == Int64:
		_, err = widen(t) // which names the negative one
	}
	return wide, 8, err
}

// lowHalves copies the low half of each ID, and returns all their bits together. The copy is right only if those fit in it.
func lowHalves(to, from []byte) (anyBits uint64) {
	for ; len(from) >= 32 && len(to) >= 16; from, to = from[32:], to[16:] {
		a, b, c, d := le.Uint64(from), le.Uint64(from[8:]), le.Uint64(from[16:]), le.Uint64(from[24:])
		anyBits |= a | b | c | d
		le.PutUint64(to, a|b<<32)
		le.PutUint64(to[8:], c|d<<32)
	}
	for ; len(from) >= 8; from, to = from[8:], to[4:] {
		anyBits |= le.Uint64(from)
		le.PutUint32(to, le.Uint32(from))
	}
	return anyBits
}

func widen(t *Tensor) ([]byte, error) {
	values, err := t.AppendUint64s(nil)
	wide := make([]byte, 0, 8*len(values))
	for _, v := range values {
		wide = le.AppendUint64(wide, v)
	}
	return wide, err
}
