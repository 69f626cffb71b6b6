package client

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

// Tensor is one of a model's own inputs or outputs: a Name, a Datatype such as "FP32", a Shape, and its elements in Raw,
// little-endian and in row-major order. NewTensor and Values convert from and to Go's types. FP16 and BF16 have none, so
// use Raw for those. It may have Parameters too.
type Tensor = tensor.Tensor

// Element is the Go type of a tensor's elements. A string stands for BYTES, and may hold any bytes.
type Element interface {
	bool | uint8 | uint16 | uint32 | uint64 | int8 | int16 | int32 | int64 | float32 | float64 | string
}

var datatypes = map[any]tensor.Datatype{
	false: tensor.Bool, "": tensor.Bytes, float32(0): tensor.Float32, float64(0): tensor.Float64,
	uint8(0): tensor.Uint8, uint16(0): tensor.Uint16, uint32(0): tensor.Uint32, uint64(0): tensor.Uint64,
	int8(0): tensor.Int8, int16(0): tensor.Int16, int32(0): tensor.Int32, int64(0): tensor.Int64,
}

// NewTensor returns a tensor with a copy of the values, in row-major order. Without a shape it is a scalar.
func NewTensor[T Element](name string, values []T, shape ...int) Tensor {
	t := Tensor{Name: name, Datatype: datatypes[*new(T)], Shape: make([]int64, len(shape))}
	for i, d := range shape {
		t.Shape[i] = int64(d)
	}
	if strings, ok := any(values).([]string); ok {
		for _, s := range strings {
			t.Raw = tensor.AppendString(t.Raw, s)
		}
	} else {
		t.Raw, _ = binary.Append(nil, binary.LittleEndian, values) // every other Element has a fixed size
	}
	return t
}

// Values returns the elements of the tensor with that name, which must have T's datatype.
func Values[T Element](tensors []Tensor, name string) ([]T, error) {
	t := tensor.Find(tensors, name)
	if t == nil {
		return nil, fmt.Errorf("there is no tensor %q", name)
	} else if want := datatypes[*new(T)]; t.Datatype != want {
		return nil, fmt.Errorf("tensor %q is %s, not %s", name, t.Datatype, want)
	}
	values := make([]T, t.Len())
	if strings, ok := any(values).([]string); ok {
		strings = strings[:0]
		for s := range t.Strings() {
			strings = append(strings, string(s))
		}
		return values, nil
	}
	_, err := binary.Decode(t.Raw, binary.LittleEndian, values)
	return values, err
}

// own copies the tensors of a query that has Inputs, into a Buffer that the caller must release.
// They are packed on the loop, which knows what the model takes.
func (q *Query) own(id string, deadline time.Duration) (*route.Tensors, error) {
	if len(q.Products)+len(q.Features)+len(q.Features64) > 0 {
		return nil, errors.New("a query may have Inputs, or Products and their features, and this one has both")
	}
	if len(q.RequestBytes) > 0 {
		return nil, errors.New("only a ranking query has RequestBytes; a query with Inputs carries them as one of those")
	}
	options, err := q.options()
	if err != nil {
		return nil, err
	}
	own := &route.Tensors{ID: id, Inputs: slices.Clone(q.Inputs), Outputs: slices.Clone(q.Outputs), Options: options, Deadline: deadline, HasTop: q.TopK > 0}
	if q.Shopper != 0 || q.HasShopper {
		own.Shopper = strconv.FormatUint(q.Shopper, 10)
	}
	size := 0
	for i := range own.Inputs {
		t := &own.Inputs[i]
		if err := t.Check(); err != nil {
			return nil, err
		}
		t.Parameters, err = t.Parameters.ForModel()
		if err != nil {
			return nil, fmt.Errorf("tensor %.64q: %w", t.Name, err)
		}
		t.Shape, size = slices.Clone(t.Shape), size+len(t.Raw)
	}
	own.Buffer = payload.New(size)
	room := own.Buffer.Bytes()
	for i := range own.Inputs {
		t := &own.Inputs[i]
		n := copy(room, t.Raw)
		t.Raw, room = room[:n:n], room[n:]
	}
	return own, nil
}

// sendRanking sends a ranking query to a version that takes it.
func (c *core) sendRanking(q *route.Query, id, model, version string, done func(Result, error)) {
	if routes := c.router.Routes(); routes != nil && routes.Split() {
		choice := c.served.Choice(c.router, model, version)
		q.ModelVersion = choice.RankingTarget(&q.Rows)
	}
	c.send(q, id, done)
}

// sendTensors sends a query whose rows are still to be packed.
func (c *core) sendTensors(q *outgoing, model, version string, done func(Result, error)) {
	own, routes, choice := q.own, c.router.Routes(), c.served.Choice(c.router, model, version)
	lacksModel := routes != nil && choice.Listed == nil && !slices.ContainsFunc(routes.Models, func(m config.Model) bool { return m.Unnamed })
	packed, err := choice.Pack(own)
	if errors.Is(err, route.ErrNotServing) && lacksModel {
		err = fmt.Errorf("there is no model %.64q", model)
	}
	if errors.Is(err, route.ErrNotServing) { // a refusal is a response, which is a dispatcher's to give
		packed = route.Identify(own.ID)
		packed.Deadline, packed.ModelVersion, packed.Unpacked = own.Deadline, q.ModelVersion, true
		err = (&wire.Query{Deadline: own.Deadline, Unpacked: true}).Check()
	}
	if err != nil {
		done(Result{}, &Error{Kind: ErrInvalid, ID: own.ID, Cause: err.Error(), Local: true})
		return
	}
	packed.Due, packed.Generated, packed.Trace, packed.Top = q.Due, q.Generated, q.Trace, q.Top
	packed.Least = wire.Least(q.leastScored, packed.Rows.Count)
	c.send(&packed, own.ID, done)
}
