package rig

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strconv"

	"larkspur/test/audit/judge"
)

const headerLength = "Inference-Header-Content-Length"

var statuses = map[int]judge.Outcome{
	200: judge.Predicted, 429: judge.Overloaded, 504: judge.DeadlineExceeded, 409: judge.Duplicate,
	503: judge.Unavailable, 400: judge.Invalid, 413: judge.Invalid, 502: judge.ModelError,
}

func (q *query) restBody(binary bool) (body []byte, jsonLength int) {
	tensor := func(name, datatype string, shape []int, data any) string {
		content := fmt.Sprintf(`"parameters":{"binary_data_size":%d}`, 8*shape[0])
		if !binary {
			content = `"data":` + string(must(json.Marshal(data)))
		}
		return fmt.Sprintf(`{"name":%q,"datatype":%q,"shape":%s,%s}`, name, datatype, must(json.Marshal(shape)), content)
	}
	inputs := tensor("shopper", "UINT64", []int{len(q.shoppers())}, q.shoppers()) + "," + tensor("products", "UINT64", []int{len(q.products)}, q.products)
	if q.features != nil {
		inputs += "," + tensor("features", "FP64", []int{len(q.features), 1}, q.features)
	}
	var id string
	if !q.unnamed {
		id = fmt.Sprintf(`"id":%q,`, q.name())
	}
	body = fmt.Appendf(nil, `{%s"parameters":{"timeout":%d,"binary_data_output":%t},"inputs":[%s]}`, id, q.deadline.Microseconds(), binary, inputs)
	if !binary {
		return body, 0
	}
	return slices.Concat(body, rawIDs(q.shoppers()...), rawIDs(q.products...), rawFloats(q.features)), len(body)
}

func (g *gateway) post(ctx context.Context, q *query, body []byte, jsonLength int) reply {
	url := "http://" + g.http + "/v2/models/" + q.route()
	if q.version != "" {
		url += "/versions/" + q.version
	}
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected(ctx) }})
	request := must(http.NewRequestWithContext(traced, http.MethodPost, url+"/infer", bytes.NewReader(body)))
	if jsonLength > 0 {
		request.Header.Set(headerLength, strconv.Itoa(jsonLength))
	}
	if g.token != "" {
		request.Header.Set("Authorization", "Bearer "+g.token)
	}
	response, err := g.web.Do(request)
	if err != nil {
		return broken(ctx, err)
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err != nil {
		return broken(ctx, err)
	}
	var answer struct {
		ID, Error    string
		ModelVersion string `json:"model_version"`
		Outputs      []struct {
			Datatype string
			Data     []float64
		}
		Parameters struct {
			Dispatcher string
			ScoredBy   string `json:"scored_by"`
			Version    uint64 `json:"config_version,string"`
		}
	}
	n, _ := strconv.Atoi(response.Header.Get(headerLength)) // 0 if the body is all JSON
	n = min(cmp.Or(n, len(body)), len(body))
	outcome, known := statuses[response.StatusCode]
	if err := json.Unmarshal(body[:n], &answer); err != nil || !known {
		return reply{outcome: judge.Broken, text: fmt.Sprintf("%d %.100q", response.StatusCode, body)}
	}
	r := reply{outcome: outcome, text: answer.Error, dispatcher: answer.Parameters.Dispatcher, version: answer.Parameters.Version}
	r.id, r.model = answer.ID, named(answer.Parameters.ScoredBy, answer.ModelVersion)
	if len(answer.Outputs) == 1 && (answer.ID == q.name() || q.unnamed) {
		output := answer.Outputs[0]
		for i, score := range output.Data {
			if output.Datatype == "FP32" { // JSON may give only the digits that tell FP32 values apart
				output.Data[i] = float64(float32(score))
			}
		}
		r.scores = append(output.Data, floats(output.Datatype, body[n:])...)
	}
	return r
}

func broken(ctx context.Context, err error) reply {
	if ctx.Err() != nil {
		return reply{outcome: judge.Silence}
	}
	return reply{outcome: judge.Broken, text: err.Error()}
}
