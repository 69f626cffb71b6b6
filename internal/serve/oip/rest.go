package oip

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"larkspur/internal/base/tensor"
)

// LengthHeader gives the length of the JSON part of a body whose tensors follow it as raw bytes.
const LengthHeader = "Inference-Header-Content-Length"

// maxObjects is two for each input and output, which are the tensor and its parameters, and a few more.
const maxObjects = 4*tensor.MaxTensors + 64

type tensorJSON struct {
	Name       exactString     `json:"name"`
	Datatype   Datatype        `json:"datatype,omitempty"`
	Shape      []int64         `json:"shape,omitzero"`
	Parameters parameters      `json:"parameters,omitempty"`
	Data       json.RawMessage `json:"data,omitempty"`
}

type requestJSON struct {
	ID         exactString  `json:"id,omitempty"`
	Parameters parameters   `json:"parameters,omitempty"`
	Inputs     []tensorJSON `json:"inputs,omitempty"`
	Outputs    []tensorJSON `json:"outputs,omitempty"`
}

type responseJSON struct {
	Model      exactString  `json:"model_name"`
	Version    exactString  `json:"model_version,omitempty"`
	ID         exactString  `json:"id,omitempty"`
	Parameters parameters   `json:"parameters,omitempty"`
	Outputs    []tensorJSON `json:"outputs,omitempty"`
}

// ReadRequest parses a request's HTTP body. Its tensors may point into the body.
func ReadRequest(h http.Header, body []byte) (*Request, error) {
	return ReadRequestBody(h.Get(LengthHeader), body)
}

// ReadRequestBody is ReadRequest, given the value of LengthHeader.
func ReadRequestBody(length string, body []byte) (*Request, error) {
	var j requestJSON
	tail, err := readJSON(length, body, &j, true)
	if err != nil {
		return nil, err
	}
	if err := checkCount(len(j.Outputs)); err != nil {
		return nil, err
	}
	r := &Request{ID: string(j.ID)}
	if err := cmp.Or(r.adoptAll(j.Parameters), j.Parameters.take("binary_data_output", &r.Binary)); err != nil {
		return nil, err
	}
	for _, o := range j.Outputs {
		name, binary := string(o.Name), r.Binary
		passed, err := o.Parameters.finish(passing.forModel)
		if err := cmp.Or(err, o.Parameters.take("binary_data", &binary)); err != nil {
			return nil, inTensor(name, err)
		}
		r.Outputs = append(r.Outputs, name)
		r.SetOutputParameters(name, passed)
		if !binary {
			r.Plain = append(r.Plain, name)
		}
	}
	if len(r.Outputs) > 0 {
		r.Binary = len(r.Plain) < len(r.Outputs)
		if !r.Binary {
			r.Plain = nil
		}
	}
	r.Inputs, err = readTensors(j.Inputs, tail, passing.forModel)
	return r, err
}

// Write returns the request's HTTP body, and sets the headers that go with it. If Binary is set, the inputs go as raw
// bytes too.
func (r *Request) Write(h http.Header) []byte { return slices.Concat(r.WriteParts(h)...) }

// WriteParts is Write, without copying the raw inputs: the body is these slices, one after another.
func (r *Request) WriteParts(h http.Header) [][]byte {
	b := appendMember(append(make([]byte, 0, 512), '{'), "id", r.ID)
	instructsCluster := r.Timeout > 0 || !r.SentAt.IsZero() || r.LeastScored > 0 || r.Top > 0
	if instructsCluster || r.Binary || !r.Parameters.IsZero() {
		b = appendParameters(append(b, `"parameters":{`...), r.Parameters)
		if r.Binary {
			b = append(b, `"binary_data_output":true,`...)
		}
		if r.Timeout > 0 {
			b = append(strconv.AppendInt(append(b, `"timeout":`...), r.Timeout.Microseconds(), 10), ',')
		}
		if r.LeastScored > 0 {
			b = append(strconv.AppendFloat(append(b, `"least_scored":`...), r.LeastScored, 'g', -1, 64), ',')
		}
		if r.Top > 0 {
			b = append(strconv.AppendInt(append(b, `"top_products":`...), int64(r.Top), 10), ',')
		}
		if !r.SentAt.IsZero() {
			b = append(strconv.AppendInt(append(b, `"sent_at":`...), r.SentAt.UnixMicro(), 10), ',')
		}
		b = append(closeObject(b), ',')
	}
	if len(r.Outputs) > 0 {
		b = append(b, `"outputs":[`...)
		for _, name := range r.Outputs {
			b = append(AppendString(append(b, `{"name":`...), name), ',')
			raw := r.Binary && !slices.Contains(r.Plain, name) // Triton reads binary_data_output only if no output is named
			if set := r.OutputParameters[name]; raw || !set.IsZero() {
				b = appendParameters(append(b, `"parameters":{`...), set)
				if raw {
					b = append(b, `"binary_data":true,`...)
				}
				b = append(closeObject(b), ',')
			}
			b = append(closeObject(b), ',')
		}
		b = append(b[:len(b)-1], "],"...)
	}
	parts := append(make([][]byte, 0, 1+len(r.Inputs)), appendTensors(append(b, `"inputs":`...), 0, h, r.Inputs, r.Binary, nil, appendData))
	for i := 0; r.Binary && i < len(r.Inputs); i++ {
		parts = append(parts, r.Inputs[i].Raw)
	}
	return parts
}

// ReadResponse parses the HTTP body of a successful response.
func ReadResponse(h http.Header, body []byte) (*Response, error) {
	var j responseJSON
	tail, err := readJSON(h.Get(LengthHeader), body, &j, false)
	if err != nil {
		return nil, err
	}
	r := &Response{Model: string(j.Model), Version: string(j.Version), ID: string(j.ID)}
	r.Parameters, err = j.Parameters.passing()
	if err != nil {
		return nil, err
	}
	r.Outputs, err = readTensors(j.Outputs, tail, passing.fromModel)
	return r, err
}

// Append appends the response's HTTP body, and sets the headers that go with it.
func (r *Response) Append(b []byte, h http.Header, binary bool) []byte {
	b = r.appendJSON(b, h, binary, appendData)
	for i := range r.Outputs {
		if t := &r.Outputs[i]; goesRaw(t, binary, r.Plain) {
			b = append(b, t.Raw...)
		}
	}
	return b
}

// appendJSON appends the JSON part of the body. data appends the elements of each tensor that doesn't go raw.
func (r *Response) appendJSON(b []byte, h http.Header, binary bool, data func([]byte, *Tensor) []byte) []byte {
	start := len(b)
	b = appendMember(append(b, '{'), "model_name", r.Model)
	b = appendMember(appendMember(b, "model_version", r.Version), "id", r.ID)
	if len(r.Parameters) > 0 {
		b = append(b, `"parameters":{`...)
		for _, p := range r.Parameters {
			b = appendParameter(b, p)
		}
		b = append(closeObject(b), ',')
	}
	return appendTensors(append(b, `"outputs":`...), start, h, r.Outputs, binary, r.Plain, data)
}

// Write is Append, with a buffer of its own.
func (r *Response) Write(h http.Header, binary bool) []byte { return r.Append(nil, h, binary) }

// readJSON decodes the JSON part of a body, and returns the bytes after it. Content-Type is ignored, because
// tritonclient sends none and curl sends a wrong one.
func readJSON(length string, body []byte, v usual, isRequest bool) (tail []byte, err error) {
	n := len(body)
	if length != "" {
		n, err = strconv.Atoi(length)
		if err != nil || n < 0 || n > len(body) {
			return nil, fmt.Errorf("%s is %.32q, and the body has %d bytes", LengthHeader, length, len(body))
		} else if n == 0 && isRequest {
			return nil, fmt.Errorf("raw binary requests, whose %s is 0, aren't supported: describe the tensor in JSON before its bytes", LengthHeader)
		}
	}
	// Decoded, each "{}" takes 100 bytes, so a body full of them would take a gigabyte.
	if bytes.Count(body[:n], []byte("{")) > maxObjects && countObjects(body[:n]) > maxObjects {
		return nil, fmt.Errorf("the body has more than %d JSON objects", maxObjects)
	}
	if v.scan(body[:n]) {
		return body[n:], nil
	}
	text, err := standardJSON(body[:n], isRequest)
	if err != nil {
		return nil, err
	}
	if v.scan(text) {
		return body[n:], nil
	}
	err = json.Unmarshal(text, v)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return nil, fmt.Errorf("the body can't have a JSON %.64s at %q", wrong.Value, "."+wrong.Field)
	} else if err != nil {
		return nil, fmt.Errorf("the body isn't JSON: %w", err)
	}
	return body[n:], nil
}

// countObjects counts the opening braces that aren't in a string.
func countObjects(text []byte) (n int) {
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			i = endOfString(text, i)
		case '{':
			n++
		}
	}
	return n
}

// readTensors gives each tensor its parameters as forModel or fromModel leaves them.
func readTensors(list []tensorJSON, tail []byte, as func(passing) (tensor.Parameters, error)) ([]Tensor, error) {
	if err := checkCount(len(list)); err != nil {
		return nil, err
	}
	tensors := make([]Tensor, len(list))
	for i, j := range list {
		t := Tensor{Name: string(j.Name), Datatype: j.Datatype, Shape: j.Shape}
		var size *int
		err := j.Parameters.take("binary_data_size", &size)
		if err == nil {
			t.Parameters, err = j.Parameters.finish(as)
		}
		switch {
		case err != nil:
		case !t.Datatype.Known(): // Check names it
		case size == nil && t.Datatype == tensor.Bytes:
			t.Raw, err = parseStrings(j.Data)
		case size == nil:
			t.Raw, err = parseNumbers(j.Data, t.Datatype)
		case j.Data != nil:
			err = errors.New("it has both data and binary_data_size")
		case *size < 0 || *size > len(tail):
			err = fmt.Errorf("its binary_data_size is %d, and %d bytes are left in the body", *size, len(tail))
		default:
			t.Raw, tail = tail[:*size], tail[*size:]
		}
		if err != nil {
			return nil, inTensor(t.Name, err)
		}
		if err := t.Check(); err != nil {
			return nil, err
		}
		tensors[i] = t
	}
	if len(tail) > 0 {
		return nil, fmt.Errorf("%d bytes at the end of the body belong to no tensor", len(tail))
	}
	return tensors, nil
}

// appendMember appends a member of an object and a comma, unless its value is empty.
func appendMember(b []byte, name, value string) []byte {
	if value == "" {
		return b
	}
	return append(AppendString(append(AppendString(b, name), ':'), value), ',')
}

// AppendString appends a JSON string. It leaves to the library every string that may need an escape.
func AppendString(b []byte, s string) []byte {
	for _, c := range []byte(s) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			quoted, _ := json.Marshal(s) // a string can't fail
			return append(b, quoted...)
		}
	}
	return append(append(append(b, '"'), s...), '"')
}

func goesRaw(t *Tensor, binary bool, plain []string) bool {
	return binary && !slices.Contains(plain, t.Name)
}

// appendTensors ends a body's JSON, which begins at b[start], with a list of tensors. Numbers don't pass through json.Marshal,
// which would scan them all again, and take longer over that than it takes to write them.
func appendTensors(b []byte, start int, h http.Header, tensors []Tensor, binary bool, plain []string, data func([]byte, *Tensor) []byte) []byte {
	b = append(b, '[')
	for i := range tensors {
		if i > 0 {
			b = append(b, ',')
		}
		t := &tensors[i]
		b = append(AppendString(append(b, `{"name":`...), t.Name), ',')
		b = append(appendMember(b, "datatype", string(t.Datatype)), `"shape":[`...)
		for k, d := range t.Shape {
			if k > 0 {
				b = append(b, ',')
			}
			b = strconv.AppendInt(b, d, 10)
		}
		b = append(b, "],"...)
		raw := goesRaw(t, binary, plain)
		if raw || !t.Parameters.IsZero() {
			b = appendParameters(append(b, `"parameters":{`...), t.Parameters)
			if raw {
				b = append(strconv.AppendInt(append(b, `"binary_data_size":`...), int64(len(t.Raw)), 10), ',')
			}
			b = append(closeObject(b), ',')
		}
		if !raw {
			b = append(data(append(b, `"data":`...), t), ',')
		}
		b = closeObject(b)
	}
	b = append(b, "]}"...)
	if !binary {
		h["Content-Type"] = jsonType
		return b
	}
	h["Content-Type"], h[LengthHeader] = binaryType, []string{strconv.Itoa(len(b) - start)}
	return b
}

var jsonType, binaryType = []string{"application/json"}, []string{"application/octet-stream"}
