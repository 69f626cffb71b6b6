package codec

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
)

const (
	probeRows = 16 // more than a top ten
	// probeWidth is any free dimension after the first. It isn't 1, which would broadcast over a dimension that really holds the products.
	probeWidth = 3
	// maxProbeBytes bounds the rows of a probe's large batch.
	maxProbeBytes = 1 << 20
)

// varied returns a request like one that the model accepts, with that many rows in each input that ByRow marks. Row 2k differs
// from row 2k+1. The values are those of a sample_file as far as it has different ones, and so are a trial's IDs.
func (c *Codec) varied(p tensor.Part, rows int) tensor.Part {
	random := rand.New(rand.NewPCG(2, 2))
	p.Rows, p.Inputs = rows, slices.Clone(p.Inputs)
	for i := range p.Inputs {
		t := &p.Inputs[i]
		if spec := tensor.Lookup(c.signature.Inputs, t.Name); spec != nil && c.ranker == nil && c.options.Sample == nil {
			*t = invent(*spec, probeWidth, random)
			t.Raw, _ = differing(t, random)
		}
		if p.ByRow[i] {
			*t = inPairs(t, rows, c.options.Sample != nil || (c.ranker != nil && !t.Datatype.Float()), random)
		}
	}
	return p
}

// reorder returns those rows of a request, in that order.
func reorder(p tensor.Part, order []int) tensor.Part {
	p.Rows, p.Inputs = len(order), slices.Clone(p.Inputs)
	for i := range p.Inputs {
		if p.ByRow[i] {
			p.Inputs[i] = pick(&p.Inputs[i], order)
		}
	}
	return p
}

// cycle returns that many rows' numbers, which start at from and go round and round.
func cycle(rows, from, of int) []int {
	order := make([]int, rows)
	for i := range order {
		order[i] = (from + i) % of
	}
	return order
}

// tile repeats or cuts a tensor's rows, until it has that many.
func tile(t *oip.Tensor, rows int) oip.Tensor { return pick(t, cycle(rows, 0, rows)) }

// inPairs returns a tensor like t with that many rows, in pairs that differ. If keep is set, it prefers t's own rows.
func inPairs(t *oip.Tensor, rows int, keep bool, random *rand.Rand) oip.Tensor {
	given := eachRow(t)
	made := oip.Tensor{Name: t.Name, Parameters: t.Parameters, Datatype: t.Datatype, Shape: append([]int64{int64(rows)}, t.Shape[1:]...)}
	for i := 0; i < rows; i += 2 {
		a, b := differing(&given[0], random)
		if keep {
			rest := slices.Concat(given[i%len(given):], given[:i%len(given)])
			own := rest[0].Raw
			if k := slices.IndexFunc(rest, func(row oip.Tensor) bool { return !bytes.Equal(row.Raw, own) }); k >= 0 {
				b = rest[k].Raw
			} else if bytes.Equal(b, own) {
				b = a
			}
			a = own
		}
		made.Raw = append(append(made.Raw, a...), b...)
	}
	return made
}

// differing returns two fillings for a tensor, which differ in every element. Floating-point numbers are from 0 to 1, and
// the others are 0 or 1, or strings that read as those.
func differing(t *oip.Tensor, random *rand.Rand) (a, b []byte) {
	precision, notWide := t.Precision()
	element := func(raw []byte, bit uint64) []byte {
		const half, bHalf = 0x3400, 0x3e80 // a quarter, in FP16 and BF16. Each has two more powers of 2 below 1.
		switch {
		case notWide == nil:
			return precision.Append(raw, (float64(bit)+random.Float64())/2)
		case t.Datatype == tensor.Float16:
			return tensor.AppendBits(raw, half+bit<<10+random.Uint64N(1<<10), 2)
		case t.Datatype == tensor.BFloat16:
			return tensor.AppendBits(raw, bHalf+bit<<7+random.Uint64N(1<<7), 2)
		case t.Datatype == tensor.Bytes:
			return tensor.AppendString(raw, [2]string{"0", "01"}[bit])
		}
		return tensor.AppendBits(raw, bit, t.Datatype.Size())
	}
	for range t.Len() {
		bit := random.Uint64N(2)
		a, b = element(a, bit), element(b, 1-bit)
	}
	return a, b
}

// eachRow cuts a tensor into tensors of one row.
func eachRow(t *oip.Tensor) []oip.Tensor {
	rows, column := make([]oip.Tensor, t.Rows()), t.Column(true)
	shape := append([]int64{1}, t.Shape[1:]...)
	for i := range rows {
		rows[i] = oip.Tensor{Name: t.Name, Datatype: t.Datatype, Shape: shape, Raw: column.Slice(len(rows), i, 1).Data}
	}
	return rows
}

// pick returns those rows of a tensor, in that order. Past its last row they start again.
func pick(t *oip.Tensor, order []int) oip.Tensor {
	rows := eachRow(t)
	picked := oip.Tensor{Name: t.Name, Parameters: t.Parameters, Datatype: t.Datatype, Shape: append([]int64{int64(len(order))}, t.Shape[1:]...)}
	for _, i := range order {
		picked.Raw = append(picked.Raw, rows[i%len(rows)].Raw...)
	}
	return picked
}

// mostRows is how many of a request's rows a probe's large batch may have.
func mostRows(p *tensor.Part) int {
	size := 1
	for i := range p.Inputs {
		size += len(p.Inputs[i].Raw)
	}
	return max(p.Rows, maxProbeBytes*p.Rows/size)
}
