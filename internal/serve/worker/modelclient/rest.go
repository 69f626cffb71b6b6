package modelclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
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
	setups    setupCache
}

func newREST(t *target) *rest { return &rest{caller: newCaller(t), inferPath: t.path + "/infer"} }

func (r *rest) greet(ctx context.Context) (server serverInfo, err error) {
	err = r.getJSON(ctx, r.root, &server)
	if err == nil || isUnknownCall(err) {
		r.binary.Store(slices.Contains(server.Extensions, "binary_tensor_data") || server.Name == openVINO)
	}
	return server, err
}

func (r *rest) config(ctx context.Context) (c Config, err error) {
	var said struct {
		MaxBatchSize *int `json:"max_batch_size"`
		Policy       any  `json:"version_policy"`
		Input        []struct {
			Name     string
			Optional bool
		}
	}
	body, err := r.get(ctx, r.path+"/config")
	if err != nil {
		return c, err
	}
	err = json.Unmarshal(body, &said)
	c.MaxBatch, c.Stated, c.isTritons = *cmp.Or(said.MaxBatchSize, new(0)), oip.ConfigFromJSON(body), said.MaxBatchSize != nil || said.Policy != nil
	for _, in := range said.Input {
		if in.Optional {
			c.Optional = append(c.Optional, in.Name)
		}
	}
	return c, err
}

func (r *rest) describe(ctx context.Context) (m oip.Metadata, err error) {
	body, err := r.get(ctx, r.path)
	if err != nil {
		return m, err
	}
	err = json.Unmarshal(body, &m)
	readContentTypesFromJSON(&m, body)
	return m, err
}

// ready also reads the body, in which some servers say no with a status of 200.
func (r *rest) ready(ctx context.Context) error {
	body, err := r.get(ctx, r.path+"/ready")
	var said struct{ Ready *bool }
	parsed := err == nil && json.Unmarshal(body, &said) == nil
	if parsed && said.Ready != nil && !*said.Ready {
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
	if err := request.CheckJSON(); err != nil {
		return nil, err
	}
	m.body = request.WriteParts(m.header)
	var response *oip.Response
	err := r.do(ctx, &m, func(a answer) (err error) {
		response, err = oip.ReadResponse(a.header, a.body)
		if err != nil {
			return unreadable(err)
		} else if len(response.Outputs) == 0 {
			return answered(http.StatusOK, cmp.Or(errorText(a.body), noOutputs))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

func (r *rest) getJSON(ctx context.Context, path string, v any) error {
	body, err := r.get(ctx, path)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, v)
}

func (r *rest) get(ctx context.Context, path string) (body []byte, err error) {
	err = r.do(ctx, &message{method: http.MethodGet, path: path}, func(a answer) error {
		body = a.body
		return nil
	})
	return body, err
}

// do is call for an answer whose status must be 200.
func (r *rest) do(ctx context.Context, m *message, use func(answer) error) error {
	return r.call(ctx, m, func(a answer) error {
		if a.status != http.StatusOK {
			return answered(a.status, cmp.Or(errorText(a.body), string(bytes.TrimSpace(a.body))))
		}
		return use(a)
	})
}

// errorText returns the protocol's error message in a body, or nothing. Some servers send plain text instead.
func errorText(body []byte) string {
	var said struct{ Error string }
	_ = json.Unmarshal(body, &said)
	return said.Error
}
