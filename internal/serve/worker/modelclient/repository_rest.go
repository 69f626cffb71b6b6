package modelclient

import (
	"context"
	"encoding/json"
	"fmt"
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

func (r *rest) load(ctx context.Context) error   { return r.control(ctx, "load", object{}) }
func (r *rest) unload(ctx context.Context) error { return r.control(ctx, "unload", object{}) }

// pin loads the model with the configuration that it has, and another version_policy. Triton takes only a whole configuration.
func (r *rest) pin(ctx context.Context, versions []string) error {
	var config map[string]json.RawMessage
	if err := r.getJSON(ctx, r.configPath(), &config); err != nil && !isRefusal(err) {
		return fmt.Errorf("reading the model's configuration: %w", err)
	} else if config == nil {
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
	config["version_policy"] = mustJSON(object{"specific": object{"versions": numbers}})
	return r.control(ctx, "load", object{"parameters": object{"config": string(mustJSON(config))}})
}

func (r *rest) keepsAllVersions(ctx context.Context) (bool, error) {
	var config struct {
		Policy struct{ All *struct{} } `json:"version_policy"`
	}
	err := r.getJSON(ctx, r.configPath(), &config)
	return config.Policy.All != nil, err
}

// configPath names no version, since the client's own may not be loaded.
func (r *rest) configPath() string { return r.root + "/models/" + url.PathEscape(r.model) + "/config" }

func (r *rest) control(ctx context.Context, action string, request object) error {
	_, err := r.post(ctx, r.root+"/repository/models/"+url.PathEscape(r.model)+"/"+action, request)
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
