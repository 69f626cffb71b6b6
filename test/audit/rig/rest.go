package rig

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"larkspur/test/audit/judge"
)

const headerLength = "Inference-Header-Content-Length"

var statuses = map[int]judge.Outcome{
	200: judge.Predicted, 429: judge.Overloaded, 504: judge.DeadlineExceeded, 409: judge.Duplicate,
	503: judge.Unavailable, 400: judge.Invalid, 413: judge.Invalid,
}

func (q *query) restBody(binary bool) (body []byte, jsonLength int) {
	tensor := func(name string, ids ...uint64) string {
		content := fmt.Sprintf(`"parameters":{"binary_data_size":%d}`, 8*len(ids))
		if !binary {
			content = `"data":` + string(must(json.Marshal(ids)))
		}
		return fmt.Sprintf(`{"name":%q,"datatype":"UINT64","shape":[%d],%s}`, name, len(ids), content)
	}
	body = fmt.Appendf(nil, `{"id":%q,"parameters":{"timeout":%d,"binary_data_output":%t},"inputs":[%s,%s]}`,
		q.name(), q.deadline.Microseconds(), binary, tensor("shopper", q.shopper), tensor("products", q.products...))
	if !binary {
		return body, 0
	}
	return append(append(body, rawIDs(q.shopper)...), rawIDs(q.products...)...), len(body)
}

func (g *gateway) post(ctx context.Context, q *query, body []byte, jsonLength int) reply {
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+g.http+"/v2/models/ranker/infer", bytes.NewReader(body)))
	if jsonLength > 0 {
		request.Header.Set(headerLength, strconv.Itoa(jsonLength))
	}
	response, err := g.web.Do(request)
	if err != nil {
		return broken(ctx, err)
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return broken(ctx, err)
	}
	var answer struct {
		ID, Error  string
		Outputs    []struct{ Data []float32 }
		Parameters struct {
			Dispatcher string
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
	if len(answer.Outputs) == 1 && answer.ID == q.name() {
		r.scores = append(answer.Outputs[0].Data, floats(body[n:])...)
	}
	return r
}

func broken(ctx context.Context, err error) reply {
	if ctx.Err() != nil {
		return reply{outcome: judge.Silence}
	}
	return reply{outcome: judge.Broken, text: err.Error()}
}
