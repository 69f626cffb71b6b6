// Package oipbackend puts a worker in front of a model server that speaks the Open Inference Protocol over REST.
package oipbackend

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"larkspur/internal/node"
	"larkspur/internal/oip"
	"larkspur/internal/wire"
)

const (
	modelsPath = "/v2/models/"
	maxIdle    = 1024 // connections, one for each slot
	maxCause   = 300  // bytes of a server's error that are passed on
)

// Model is one model on one server. It is safe for concurrent use.
type Model struct {
	url    string
	client *http.Client
	binary bool // the server takes raw tensors
	inputs []input
	output string
}

// Connect reads the metadata of the model at a URL such as http://127.0.0.1:8000/v2/models/ranker.
func Connect(ctx context.Context, modelURL string, names Names) (*Model, error) {
	u, err := url.Parse(modelURL)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || !strings.Contains(u.Path, modelsPath) {
		return nil, fmt.Errorf("%q is not a model's URL, such as http://127.0.0.1:8000/v2/models/ranker", modelURL)
	}
	m := &Model{url: strings.TrimSuffix(modelURL, "/"), client: &http.Client{
		Timeout:       wire.MaxDeadline,
		Transport:     &http.Transport{MaxIdleConnsPerHost: maxIdle, DisableCompression: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	var model metadata
	if err := m.getJSON(ctx, m.url, &model); err != nil {
		return nil, fmt.Errorf("reading the model's metadata: %w", err)
	}
	if m.inputs, m.output, err = model.bind(names); err != nil {
		return nil, err
	}
	var server struct {
		Extensions []string `json:"extensions"`
	}
	if err := m.getJSON(ctx, m.url[:strings.LastIndex(m.url, modelsPath)]+"/v2", &server); err != nil {
		return nil, fmt.Errorf("reading the server's metadata: %w", err)
	}
	m.binary = slices.Contains(server.Extensions, "binary_tensor_data")
	return m, nil
}

// Close closes the connections that are idle.
func (m *Model) Close() { m.client.CloseIdleConnections() }

// Features is how many features the model takes for each product: 0 for none, or AnyWidth.
func (m *Model) Features() int {
	if i := slices.IndexFunc(m.inputs, func(in input) bool { return in.column == features }); i >= 0 {
		return m.inputs[i].width
	}
	return 0
}

// Ready returns nil if the server says that the model can be called.
func (m *Model) Ready(ctx context.Context) error {
	_, _, err := m.do(ctx, http.MethodGet, m.url+"/ready", http.Header{}, nil)
	return err
}

// Check says why the model can't score these rows in one call, if it can't.
func (m *Model) Check(parts []wire.Rows) error {
	want := m.Features()
	for _, p := range parts {
		have := int(p.Format.Features)
		if want == AnyWidth {
			want = max(have, 1)
		}
		if p.Format.IDBytes == 0 || (want != 0 && have != want) {
			return fmt.Errorf("the model takes an ID and %d features for each product, and these have %d features", want, have)
		}
	}
	return nil
}

// Score makes one call for parts that have passed Check, and appends a little-endian float32 for each row.
func (m *Model) Score(ctx context.Context, parts []wire.Rows, scores []byte) ([]byte, error) {
	rows := 0
	for i := range parts {
		rows += parts[i].Count
	}
	request := oip.Request{Outputs: []string{m.output}, Binary: m.binary}
	for _, in := range m.inputs {
		t, err := in.tensor(parts, rows)
		if err != nil {
			return scores, err
		}
		request.Inputs = append(request.Inputs, t)
	}
	// The empty key isn't sent. It lets net/http try again when the server has just closed an idle connection.
	header := http.Header{"Idempotency-Key": nil}
	header, body, err := m.do(ctx, http.MethodPost, m.url+"/infer", header, request.Write(header))
	if err != nil {
		return scores, err
	}
	response, err := oip.ReadResponse(header, body)
	if err != nil {
		return scores, fmt.Errorf("the model server's answer: %w", err)
	}
	i := slices.IndexFunc(response.Outputs, func(t oip.Tensor) bool { return t.Name == m.output })
	if i < 0 || response.Outputs[i].Len() != rows {
		return scores, fmt.Errorf("the model server's answer has no output %q with one score for each of %d products", m.output, rows)
	}
	values, err := response.Outputs[i].Float32s()
	for _, v := range values {
		scores = binary.LittleEndian.AppendUint32(scores, math.Float32bits(v))
	}
	return scores, err
}

func (m *Model) getJSON(ctx context.Context, address string, v any) error {
	_, body, err := m.do(ctx, http.MethodGet, address, http.Header{}, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, v)
}

func (m *Model) do(ctx context.Context, method, address string, header http.Header, body []byte) (http.Header, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header = header
	response, err := m.client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if body, err = io.ReadAll(io.LimitReader(response.Body, node.MaxFrame)); err != nil {
		return nil, nil, fmt.Errorf("reading the model server's answer: %w", err)
	}
	if response.StatusCode != http.StatusOK {
		return nil, nil, fmt.Errorf("the model server answered %s: %s", response.Status, bytes.TrimSpace(body[:min(len(body), maxCause)]))
	}
	return response.Header, body, nil
}
