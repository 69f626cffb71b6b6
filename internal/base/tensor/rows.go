package tensor

import "slices"

// withRows returns a tensor like t that has these rows.
func (t *Tensor) withRows(count int, raw []byte) Tensor {
	return Tensor{t.Name, t.Datatype, append([]int64{int64(count)}, t.Shape[1:]...), raw, t.Parameters}
}

// Slice returns count rows, starting at row from. They aren't copied.
func (t *Tensor) Slice(from, count int) Tensor {
	return t.withRows(count, t.Column(true).Slice(t.Rows(), from, count).Data)
}

// Pad adds copies of the last row, until there are that many rows.
func (t *Tensor) Pad(rows int) Tensor {
	have := t.Rows()
	if have >= rows {
		return *t
	}
	return t.withRows(rows, slices.Concat(t.Raw, slices.Repeat(t.Slice(have-1, 1).Raw, rows-have)))
}

// Slice is Tensor.Slice for each input that has rows.
func (p Part) Slice(from, count int) Part {
	if count == p.Rows {
		return p
	}
	return p.change(count, func(t *Tensor) Tensor { return t.Slice(from, count) })
}

// Pad is Tensor.Pad for each input that has rows.
func (p Part) Pad(rows int) Part {
	if p.Rows >= rows {
		return p
	}
	return p.change(rows, func(t *Tensor) Tensor { return t.Pad(rows) })
}

func (p Part) change(rows int, f func(*Tensor) Tensor) Part {
	p.Rows, p.Inputs = rows, slices.Clone(p.Inputs)
	for i := range p.Inputs {
		if p.ByRow[i] {
			p.Inputs[i] = f(&p.Inputs[i])
		}
	}
	return p
}
