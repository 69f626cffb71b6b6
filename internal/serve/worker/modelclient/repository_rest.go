package modelclient

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strconv"
)

type object = map[string]any

func (r *rest) index(ctx context.Context) (index []indexEntry, err error) {
	body, err := r.post(ctx, r.root+"/repository/index", object{})
	if err == nil {
		err = json.Unmarshal(body, &index)
	}
	return index, err
}

func (r *rest) setup(ctx context.Context, model, version string) (Setup, error) {
	path := r.modelPath(model, version)
	body, err := r.get(ctx, path+"/config")
	return r.setups.of(path, body, setupFromJSON), err
}

func (r *rest) versions(ctx context.Context, model string) ([]string, error) {
	var said struct{ Versions []string }
	err := r.getJSON(ctx, r.root+"/models/"+url.PathEscape(model), &said)
	return said.Versions, err
}

func (r *rest) load(ctx context.Context) error { return r.control(ctx, r.model, "load", object{}) }

func (r *rest) unload(ctx context.Context, model string, steps bool) error {
	request := object{}
	if steps {
		request["parameters"] = object{unloadSteps: true}
	}
	return r.control(ctx, model, "unload", request)
}

// pin sends the configuration back with another version_policy. Triton takes only a whole one.
func (r *rest) pin(ctx context.Context, with Setup, versions []string) error {
	if with.whole == nil {
		return errCannotPin
	}
	numbers := make([]int64, len(versions))
	for i, version := range versions {
		n, err := strconv.ParseInt(version, 10, 64)
		if err != nil {
			return fmt.Errorf("the server's versions are whole numbers, and %q is none", version)
		}
		numbers[i] = n
	}
	config := maps.Clone(with.whole)
	config["version_policy"] = mustJSON(object{"specific": object{"versions": numbers}})
	return r.control(ctx, r.model, "load", object{"parameters": object{"config": string(mustJSON(config))}})
}

func (r *rest) control(ctx context.Context, model, action string, request object) error {
	_, err := r.post(ctx, r.root+"/repository/models/"+url.PathEscape(model)+"/"+action, request)
	return err
}

func (r *rest) post(ctx context.Context, path string, request object) (body []byte, err error) {
	m := message{method: http.MethodPost, path: path, header: http.Header{"Content-Type": {"application/json"}}, body: [][]byte{mustJSON(request)}}
	err = r.do(ctx, &m, func(a answer) error {
		body = a.body
		return nil
	})
	return body, err
}

// mustJSON encodes maps, lists, numbers and text, which can't fail.
func mustJSON(v any) []byte {
	text, _ := json.Marshal(v)
	return text
}
