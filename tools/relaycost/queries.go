package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"larkspur/client"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/sample"
	"larkspur/lab/twotower"
)

const (
	// Queries are encoded in advance, so that callers take little CPU. A buffer that is reused too soon then shows in all
	// but one of distinctQueries cases. Only the ID is new in each call.
	distinctQueries = 64
	// deadline is the reference scenarios'. A dispatcher takes longer turns for a longer one, and so less CPU.
	deadline = 60 * time.Millisecond
)

var errWrong = errors.New("an answer has wrong scores, or another query's ID")

// blankID holds the place of a call's ID in an encoded query.
const blankID = "################"

var lastID atomic.Uint64

// newID returns an ID for one call of the query, or "" if it has no place for one.
func (q *query) newID() string {
	if q.native.ID == "" {
		return ""
	}
	return fmt.Sprintf("%016x", lastID.Add(1))
}

// query is one query in each protocol's form, with its right answer.
type query struct {
	native    client.Query
	message   []byte // with gRPC's prefix
	idAt      int    // in message
	restBody  []byte // without an ID
	jsonBytes int    // at the start of restBody
	scores    []byte
}

type queries []query

func (all queries) pick() *query { return &all[rand.IntN(len(all))] }

func (q *query) check(scores []byte) error {
	if !bytes.Equal(scores, q.scores) {
		return errWrong
	}
	return nil
}

func (o *options) drawQueries(shape sample.Shape, ignoresFeatures bool) (queries, error) {
	all := make(queries, distinctQueries)
	for i := range all {
		var drawn sample.Query
		drawn.Draw(sample.Scramble(uint64(i)), shape)
		q := &all[i]
		q.native = client.Query{
			Shopper: uint64(1 + i), Features: make([]float32, shape.Products*shape.Features), RequestBytes: drawn.RequestBytes, Deadline: deadline,
		}
		if o.IDs {
			q.native.ID = blankID
		}
		for id := range slices.Chunk(drawn.Products, 4) {
			q.native.Products = append(q.native.Products, uint64(binary.LittleEndian.Uint32(id)))
		}
		_, err := binary.Decode(drawn.Features, binary.LittleEndian, q.native.Features)
		inputs := inputsOf(&q.native, &drawn)
		if err := errors.Join(err, q.encodeGRPC(inputs), q.encodeREST(inputs)); err != nil {
			return nil, fmt.Errorf("encoding a query: %w", err)
		}
		if ignoresFeatures {
			drawn.Features, drawn.RequestBytes = nil, nil
		}
		q.scores = drawn.AppendScores(twotower.Model, nil, q.native.Shopper)
	}
	return all, nil
}

type input struct {
	name, datatype string
	shape          []int64
	raw            []byte
}

func inputsOf(q *client.Query, drawn *sample.Query) []input {
	var products []byte
	for _, id := range q.Products {
		products = binary.LittleEndian.AppendUint64(products, id)
	}
	rows := int64(len(q.Products))
	inputs := []input{
		{"shopper", "UINT64", []int64{1}, binary.LittleEndian.AppendUint64(nil, q.Shopper)},
		{"products", "UINT64", []int64{rows}, products},
		{"features", "FP32", []int64{rows, int64(drawn.Shape.Features)}, drawn.Features},
		{"request_bytes", "UINT8", []int64{int64(len(drawn.RequestBytes))}, drawn.RequestBytes},
	}
	return slices.DeleteFunc(inputs, func(in input) bool { return len(in.raw) == 0 })
}

func (q *query) encodeGRPC(inputs []input) (err error) {
	request := &pb.ModelInferRequest{ModelName: "ranker", Id: q.native.ID, Parameters: map[string]*pb.InferParameter{
		"timeout": {ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: deadline.Microseconds()}},
	}}
	for _, in := range inputs {
		request.Inputs = append(request.Inputs, &pb.ModelInferRequest_InferInputTensor{Name: in.name, Datatype: in.datatype, Shape: in.shape})
		request.RawInputContents = append(request.RawInputContents, in.raw)
	}
	prefix := binary.BigEndian.AppendUint32([]byte{0}, uint32(proto.Size(request)))
	q.message, err = proto.MarshalOptions{}.MarshalAppend(prefix, request)
	q.idAt = bytes.Index(q.message, []byte(q.native.ID))
	return err
}

func (q *query) encodeREST(inputs []input) (err error) {
	type object = map[string]any
	var tensors []object
	for _, in := range inputs {
		tensors = append(tensors, object{"name": in.name, "datatype": in.datatype, "shape": in.shape, "parameters": object{"binary_data_size": len(in.raw)}})
	}
	q.restBody, err = json.Marshal(object{"inputs": tensors, "parameters": object{"timeout": deadline.Microseconds(), "binary_data_output": true}})
	q.jsonBytes = len(q.restBody)
	for _, in := range inputs {
		q.restBody = append(q.restBody, in.raw...)
	}
	return err
}
