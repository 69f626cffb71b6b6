package tensor

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
)

// A parameter goes to the model, or comes from it, unless this file names it.

// MaxParameterBytes bounds all of a query's parameters together. Each counts for its name, its value as text, and 9 bytes more.
const MaxParameterBytes = 64 << 10

// classification is Triton's parameter for an output's top classes. Unless the model's configuration has a batch size,
// Triton ranks the whole tensor, across its rows. So a query that has it is neither merged nor split.
const classification = "classification"

// ForCluster reports whether a request's parameter of that name tells the cluster how to serve the query.
func ForCluster(name string) bool {
	switch name {
	case "timeout", "priority", "shopper", "sent_at", "least_scored", "top_products":
		return true
	}
	return false
}

// ForOneHop reports whether a parameter of that name only says how one message is encoded, or which trace it belongs to.
func ForOneHop(name string) bool {
	switch name {
	case "binary_data_size", "binary_data_output", "binary_data", "triton_enable_empty_final_response", "triton_final_response":
		return true
	case "traceparent", "tracestate", "trace_id", "span_id":
		return true
	}
	return false
}

// unsupported asks for tensors in shared memory, or for state that is kept between requests. Both need one certain server.
var unsupported = []string{
	"shared_memory_region", "shared_memory_byte_size", "shared_memory_offset",
	"sequence_id", "sequence_start", "sequence_end",
}

// IsOff reports whether the parameter names an extension of the protocol, and has the value by which a client says that it doesn't use it.
func (p Parameter) IsOff() bool {
	if p.Name != classification && !slices.Contains(unsupported, p.Name) {
		return false
	}
	if p.Kind == KindString {
		return p.Value == ""
	}
	return slices.Contains([]string{"0", "0.0", "-0.0", "false", "null"}, p.Value)
}

// ForModel returns those of a caller's parameters that the model gets, or names one that can't be served.
func (s Parameters) ForModel() (Parameters, error) {
	var err error
	passed := s.Filter(func(p Parameter) bool {
		if !p.IsOff() && slices.Contains(unsupported, p.Name) {
			err = fmt.Errorf("the parameter %q is not supported", p.Name)
		}
		return !p.IsOff() && !ForOneHop(p.Name)
	})
	return passed, err
}

// Classifies reports whether the parameters ask for an output's top classes.
func (s Parameters) Classifies() bool {
	_, has := s.Get(classification)
	return has
}

// Classes returns how many top classes the parameters ask for, and the other parameters. It returns 0 unless that is a positive integer.
func (s Parameters) Classes() (count int, others Parameters) {
	others = s.Filter(func(p Parameter) bool {
		if p.Name == classification && (p.Kind == KindInt64 || p.Kind == KindUint64) {
			count, _ = strconv.Atoi(p.Value) // the largest int, if it is too large
		}
		return p.Name != classification
	})
	return max(count, 0), others
}

// parameterCheck verifies the sets of parameters that one query would send to the model. Gateways and the Go client have
// already left out what they must, but a worker can't know that its query has come from either.
type parameterCheck struct {
	bytes int
	err   error
}

func (c *parameterCheck) addRequest(s Parameters) {
	for p := range s.All() {
		if ForCluster(p.Name) {
			c.err = fmt.Errorf("the parameter %q is the cluster's own, and can't go to the model", p.Name)
		}
	}
	c.add(s)
}

func (c *parameterCheck) add(s Parameters) {
	if !s.IsZero() && c.err == nil {
		c.verify(s)
	}
}

func (c *parameterCheck) verify(s Parameters) {
	c.bytes += len(s.encoded)
	passed, err := s.ForModel()
	if err == nil && passed != s {
		err = errMalformedParameters
	}
	c.err = err
}

func (c *parameterCheck) result() error { return cmp.Or(checkBytes(c.bytes), c.err) }

// CheckSize refuses a caller's parameters that are too large for any query, before they are copied into a set.
func CheckSize(list []Parameter) error {
	bytes := 0
	for _, p := range list {
		bytes += parameterHeader + len(p.Name) + len(p.Value)
	}
	return checkBytes(bytes)
}

func checkBytes(bytes int) error {
	if bytes > MaxParameterBytes {
		return fmt.Errorf("a query's parameters may take %d bytes, and these take %d; send a large value as a tensor", MaxParameterBytes, bytes)
	}
	return nil
}
