package modelclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"

	"larkspur/internal/serve/oip"
)

// openVINO is the name of a server that takes raw tensors, though it lists no extensions.
const openVINO = "OpenVINO Model Server"

// rest is the protocol's HTTP form.
type rest struct {
	*caller
	inferPath string
	binary    atomic.Bool // the server takes raw tensors
}

func newREST(t *target) *rest { return &rest{caller: newCaller(t), inferPath: t.path + "/infer"} }

func (r *rest) greet(ctx context.Context) (server serverInfo, err error) {
	if err = r.getJSON(ctx, r.root, &server); err == nil {
		r.binary.Store(slices.Contains(server.Extensions, "binary_tensor_data") || server.Name == openVINO)
	}
	return server, err
}

func (r *rest) config(ctx context.Context) (c Config, err error) {
	var said struct {
		MaxBatchSize int `json:"max_batch_size"`
		Input        []struct {
			Name     string
			Optional bool
		}
	}
	err = r.getJSON(ctx, r.path+"/config", &said)
	c.MaxBatch = said.MaxBatchSize
	for _, in := range said.Input {
		if in.Optional {
			c.Optional = append(c.Optional, in.Name)
		}
	}
	return c, err
}

func (r *rest) describe(ctx context.Context) (m oip.Metadata, err error) {
	err = r.getJSON(ctx, r.path, &m)
	return m, err
}

// ready also reads the body, in which some servers say no with a status of 200.
func (r *rest) ready(ctx context.Context) error {
	a, err := r.do(ctx, &message{method: http.MethodGet, path: r.path + "/ready"})
	var said struct{ Ready *bool }
	if err == nil && json.Unmarshal(a.body, &said) == nil && said.Ready != nil && !*said.Ready {
		return errNotReady
	}
	return err
}

func (r *rest) infer(ctx context.Context, request *oip.Request, traceparent string) (*oip.Response, error) {
	m := message{method: http.MethodPost, path: r.inferPath, header: http.Header{}}
	if traceparent != "" {
		m.header.Set("Traceparent", traceparent)
	}
	request.Binary = r.binary.Load()
	if err := oip.CheckJSON(request.Inputs, request.Binary, nil); err != nil {
		return nil, fmt.Errorf("the model server takes only JSON: %w", err)
	}
	m.body = request.Write(m.header)
	a, err := r.do(ctx, &m)
	if err != nil {
		return nil, err
	}
	response, err := oip.ReadResponse(a.header, a.body)
	switch {
	case err != nil:
		err = unreadable(err)
	case len(response.Outputs) == 0:
		err = answered(http.StatusOK, cmp.Or(errorText(a.body), noOutputs))
	default:
		return response, nil
	}
	a.spoil()
	return nil, err
}

func (r *rest) getJSON(ctx context.Context, path string, v any) error {
	a, err := r.do(ctx, &message{method: http.MethodGet, path: path})
	if err != nil {
		return err
	}
	return json.Unmarshal(a.body, v)
}

// do returns an answer whose status is 200.
func (r *rest) do(ctx context.Context, m *message) (answer, error) {
	a, err := r.exchange(ctx, m)
	if err == nil && a.status != http.StatusOK {
		a.spoil()
		err = answered(a.status, cmp.Or(errorText(a.body), string(bytes.TrimSpace(a.body))))
	}
	return a, err
}

// errorText returns the protocol's error message in a body, or nothing. Some servers send plain text instead.
func errorText(body []byte) string {
	var said struct{ Error string }
	_ = json.Unmarshal(body, &said)
	return said.Error
}
