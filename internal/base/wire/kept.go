package wire

import (
	"slices"
	"unsafe"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

// Kept are rows that last until their one owner calls Release. Assigning a Kept moves it. Its Rows may be lent meanwhile.
type Kept struct {
	Rows
	copied payload.Ref // holds the bytes that lay outside a Buffer which is shared
}

// Keep makes lent rows last. It shares their Buffer if they fill a good part of it, and copies any bytes that lie outside it.
// So a small query never keeps a large buffer alive.
func (r *Rows) Keep() (k Kept) {
	k.Rows, k.Buffer = *r, payload.Ref{}
	inside, outside := 0, 0
	for run := range r.Runs() {
		if r.Buffer.Keeps(run) {
			inside += len(run)
		} else {
			outside += len(run)
		}
	}
	const leastFill = 4 // the rows take one part in this many
	var memory []byte
	var shared payload.Ref
	if inside >= node.MinShared && inside*leastFill >= r.Buffer.Footprint() {
		shared = r.Buffer.Share(r.Buffer.Bytes())
		k.Buffer, k.copied = shared, payload.New(outside)
		memory = k.copied.Bytes()
	} else {
		k.Buffer = payload.New(inside + outside)
		memory = k.Buffer.Bytes()
	}
	keep := func(run *[]byte) {
		if n := len(*run); n == 0 {
			*run = nil
		} else if !shared.Keeps(*run) {
			copy(memory, *run)
			*run, memory = memory[:n:n], memory[n:]
		}
	}
	keep(&k.IDs)
	keep(&k.Features)
	k.Columns = slices.Clone(r.Columns)
	for i := range k.Columns {
		c := &k.Columns[i]
		keep(&c.Label)
		keep(&c.Lengths)
		keep(&c.Data)
	}
	return k
}

// Footprint is the memory that the rows keep alive.
func (k *Kept) Footprint() int {
	return k.Buffer.Footprint() + k.copied.Footprint() + len(k.Columns)*int(unsafe.Sizeof(Column{}))
}

// Release gives the bytes up. Shopper, Count and Format stay. It does nothing the second time.
func (k *Kept) Release() {
	k.Buffer.Release()
	k.copied.Release()
	k.IDs, k.Features, k.Columns = nil, nil, nil
}
