package codec

import (
	"bytes"
	"fmt"
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// A ranking query's request bytes go to the model's input of that name, as one entry: a BYTES element, or a row of UINT8.
// What the model declares decides how many entries a call has, and so which queries can share one.

// The names of the model's inputs.
const (
	requestBytesName = "request_bytes"
	requestIndexName = "request_index"
)

// maxEntryBytes bounds the entries of one call, which repeating can make thousands of times as large as their queries.
const maxEntryBytes = 64 << 20

// entries says how many of them a call has.
type entries int

const (
	noEntry entries = iota // the model has no such input
	// oneEntry is for the whole call, so only queries with equal bytes share it.
	oneEntry
	// entryIfSent is oneEntry for a model that declares no inputs. A query without request bytes gets no such input.
	entryIfSent
	// entryForEachRow repeats a query's entry.
	entryForEachRow
	// entryForEachQuery goes with the input request_index, which has the number of each row's entry.
	entryForEachQuery
)

// entriesOf checks the model's input for request bytes. indexed says that the model has request_index too.
func entriesOf(in *tensor.Spec, indexed bool, perQuery []string) (entries, error) {
	switch {
	case in == nil && indexed:
		return 0, fmt.Errorf("the model's input %q needs the input %q", requestIndexName, requestBytesName)
	case in == nil:
		return noEntry, nil
	}
	isText := in.Datatype == tensor.Bytes && oneForEachRow(in.Shape)
	isOctets := in.Datatype == tensor.Uint8 && (len(in.Shape) == 1 || len(in.Shape) == 2)
	hasList := hasListOfEntries(in)
	switch {
	case !isText && !isOctets:
		return 0, fmt.Errorf("the model's input %q must be BYTES of shape [-1] or UINT8 of shape [-1, -1], not %s %v", in.Name, in.Datatype, in.Shape)
	case indexed && (!hasList || in.Shape[0] > 0):
		return 0, fmt.Errorf("beside %q, the model's input %q needs a first dimension of -1 for the queries, and is %s %v", requestIndexName, in.Name, in.Datatype, in.Shape)
	case indexed:
		return entryForEachQuery, nil
	case !hasList || in.Shape[0] == 1 || slices.Contains(perQuery, in.Name):
		return oneEntry, nil
	}
	return entryForEachRow, nil
}

// hasListOfEntries reports whether the input's first dimension counts entries. Otherwise the input is one entry.
func hasListOfEntries(in *tensor.Spec) bool {
	return len(in.Shape) == 2 || (len(in.Shape) == 1 && in.Datatype == tensor.Bytes)
}

// entriesFit reports whether two queries' request bytes can be in one call. onlyEqual says that it holds one query's.
func (r *ranker) entriesFit(a, b *wire.Rows, onlyEqual bool) bool {
	if r.entries == noEntry {
		return true
	}
	first, second := tensor.RequestBytes(a), tensor.RequestBytes(b)
	if onlyEqual {
		return bytes.Equal(first, second)
	}
	return r.input(requestBytes).Datatype == tensor.Bytes || len(first) == len(second)
}

// requestBytes gathers the entries of a call.
func (in input) requestBytes(b *batch, parts []wire.Rows, form entries) (oip.Tensor, error) {
	if form == oneEntry || form == entryIfSent {
		parts = parts[:1]
	}
	copies := func(p *wire.Rows) int {
		if form == entryForEachRow {
			return p.Count
		}
		return 1
	}
	t, count, size := oip.Tensor{Name: in.Name, Datatype: in.Datatype, Shape: slices.Clone(in.Shape)}, 0, 0
	list := make([][]byte, len(parts))
	for i := range parts {
		var err error
		list[i], err = in.entry(&parts[i])
		if err != nil {
			return t, err
		}
		count += copies(&parts[i])
		size += copies(&parts[i]) * (4 + len(list[i]))
	}
	if size > maxEntryBytes {
		return t, fmt.Errorf("a call's request bytes may take %d bytes, and these take %d; a model with the input %q gets them only once for each query", maxEntryBytes, size, requestIndexName)
	}
	t.Raw = b.buffer(size)
	for i, entry := range list {
		for range copies(&parts[i]) {
			if in.Datatype == tensor.Bytes {
				t.Raw = tensor.AppendString(t.Raw, entry)
			} else {
				t.Raw = append(t.Raw, entry...)
			}
		}
	}
	if hasListOfEntries(&in.Spec) {
		t.Shape[0] = int64(count)
	}
	if in.Datatype == tensor.Uint8 {
		t.Shape[len(t.Shape)-1] = int64(len(list[0]))
	}
	return t, nil
}

// entry returns a query's request bytes. If the input has a fixed length, a query without any has that many zeros.
func (in input) entry(p *wire.Rows) ([]byte, error) {
	sent := tensor.RequestBytes(p)
	if in.Datatype == tensor.Bytes {
		return sent, nil
	}
	switch length := in.Shape[len(in.Shape)-1]; {
	case length < 0 || length == int64(len(sent)):
		return sent, nil
	case len(sent) == 0 && length <= wire.MaxRowBytes:
		return make([]byte, length), nil
	default:
		return nil, fmt.Errorf("the model's input %q takes %d bytes, and the query has %d", in.Name, length, len(sent))
	}
}

// requestIndex gives each row the number of its part.
func (in input) requestIndex(b *batch, parts []wire.Rows, rows int) oip.Tensor {
	t, size := in.oneForEachRow(b, rows), in.Datatype.Size()
	for i := range parts {
		for range parts[i].Count {
			t.Raw = tensor.AppendBits(t.Raw, uint64(i), size)
		}
	}
	return t
}
