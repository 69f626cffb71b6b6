// Package oip reads and writes the inference messages of the Open Inference Protocol (KServe V2), in REST and gRPC form.
package oip

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/payload"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// The messages' tensors and parameters are those of package tensor.
type (
	Tensor    = tensor.Tensor
	Datatype  = tensor.Datatype
	Parameter = tensor.Parameter
)

// The datatypes of a ranking query.
const (
	Uint32  = tensor.Uint32
	Uint64  = tensor.Uint64
	Int32   = tensor.Int32
	Int64   = tensor.Int64
	Float32 = tensor.Float32
	Float64 = tensor.Float64
)

// Float returns the datatype with that precision.
func Float(p wire.Precision) Datatype { return tensor.Float(p) }

// Metadata is a server's description of a model.
type Metadata struct {
	Name     string        `json:"name"`
	Versions []string      `json:"versions,omitempty"`
	Platform string        `json:"platform"`
	Inputs   []tensor.Spec `json:"inputs"`
	Outputs  []tensor.Spec `json:"outputs"`
	// ContentTypes has the content_type that a model's server shows for the model, under "", and for tensors, as under "input x".
	ContentTypes map[string]string `json:"-"`
}

// Request asks for one inference.
type Request struct {
	ID string
	// Model and Version name the model that must answer; an empty Version means any. In REST they are in the path, which
	// the caller reads.
	Model, Version string
	Timeout        time.Duration // the "timeout" parameter; 0 if there is none
	Priority       uint64        // the parameter of that name; 0 if there is none
	SentAt         time.Time     // the "sent_at" parameter; zero if there is none
	LeastScored    float64       // the "least_scored" parameter; 0 if there is none
	Top            int           // the "top_products" parameter; 0 if there is none
	Inputs         []Tensor
	Outputs        []string // the names asked for; none means all
	// Options has the parameters that are for the model. Those that the cluster reads have the other fields.
	tensor.Options
	// Binary says that the outputs are wanted as raw bytes.
	Binary bool
	Plain  []string // the outputs that are wanted as JSON all the same
	// Shopper is the parameter of that name, as text. It keeps a shopper's queries with one version of the model.
	Shopper string
	// Traceparent is the gRPC parameter of that name, for a query on a stream, which has no headers of its own.
	Traceparent []byte
	// Buffer, in a request for a model server, is as in wire.Rows, for the Inputs.
	Buffer payload.Ref
}

// Response is a successful inference.
type Response struct {
	Model, Version, ID string
	Parameters         []Parameter
	Outputs            []Tensor
	Plain              []string // as in the request
}

// Parameter returns the Value of the parameter with that name, or nothing.
func (r *Response) Parameter(name string) string {
	if i := slices.IndexFunc(r.Parameters, func(p Parameter) bool { return p.Name == name }); i >= 0 {
		return r.Parameters[i].Value
	}
	return ""
}

var le = binary.LittleEndian

// timeout converts the "timeout" parameter.
func timeout(microseconds float64) (time.Duration, error) {
	if !(microseconds >= 0 && microseconds < math.MaxInt64/2000) {
		return 0, fmt.Errorf("the timeout parameter, in microseconds, is out of range: %v", microseconds)
	}
	return time.Duration(math.Ceil(microseconds * 1000)), nil
}

// sentAt converts the "sent_at" parameter, in which 0 stands for none.
func sentAt(microseconds float64) (time.Time, error) {
	if !(microseconds >= 0 && microseconds < 1<<62) {
		return time.Time{}, fmt.Errorf("the sent_at parameter, in microseconds since 1970, is out of range: %v", microseconds)
	}
	if microseconds == 0 {
		return time.Time{}, nil
	}
	return time.UnixMicro(int64(microseconds)), nil
}

// priority converts the "priority" parameter. One that isn't positive counts as none.
func priority(number float64) uint64 {
	if number >= 1 {
		return uint64(min(number, math.MaxUint32))
	}
	return 0
}

func checkCount(tensors int) error {
	if tensors > tensor.MaxTensors {
		return fmt.Errorf("a message may name %d tensors, and this one names %d", tensor.MaxTensors, tensors)
	}
	return nil
}
