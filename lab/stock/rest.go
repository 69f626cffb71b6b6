package stock

import (
	"bytes"
	"context"
	"net/http"
	"sync"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/route"
)

// rest posts each query over HTTP/1.1, as tritonclient and curl do. That takes a connection for each open query.
type rest struct {
	*endpoint
	pool pool
	cold int // connections that are still to be opened in advance
}

const readyPath = "/v2/health/ready"

func newREST(e *endpoint, warmConns int) *rest {
	return &rest{endpoint: e, pool: pool{endpoint: e}, cold: warmConns}
}

func (r *rest) close() { r.pool.close() }

func (r *rest) start(c *call) { r.caller.workers.run(func() { r.pool.do(r.inference(c)) }) }

// inference returns the HTTP request for a query.
func (e *endpoint) inference(c *call) *exchange {
	header := http.Header{}
	if e.caller.bearer != "" {
		header.Set("Authorization", e.caller.bearer)
	}
	c.request.Binary = e.caller.opts.Protocol == catalog.RESTBinary
	return &exchange{
		method: http.MethodPost, path: "/v2/models/" + c.request.Model + "/infer", header: header, body: c.request.WriteParts(header), by: c.giveUp,
		done: func(response *http.Response, body []byte) { e.finish(c, c.fromHTTP(response, body)) },
	}
}

func (c *call) fromHTTP(response *http.Response, body []byte) *route.Result {
	if response == nil {
		return lost()
	}
	if response.StatusCode != http.StatusOK {
		text, _ := bytes.CutPrefix(body, []byte(`{"error":"`)) // without that, it is not from a gateway
		return failed(string(text))
	}
	answer, err := oip.ReadResponse(response.Header, body)
	if err != nil {
		answer = &oip.Response{}
	}
	return c.predicted(answer.ID, answer.Version, func(name string) string { return answer.Parameter(name) }, answer.Outputs)
}

func (r *rest) probe(ctx context.Context) error {
	by, _ := ctx.Deadline()
	ready := make(chan bool, 1)
	go r.pool.do(&exchange{method: http.MethodGet, path: readyPath, by: by, done: func(response *http.Response, _ []byte) {
		ready <- response != nil && response.StatusCode == http.StatusOK
	}})
	if !<-ready {
		return errNotReady
	}
	if r.cold > 0 {
		r.warm()
		return errNotReady // until the next probe
	}
	return nil
}

// warm fills the pool, as the hours before a peak would have. A connection that is missing is opened when a query needs it.
func (r *rest) warm() {
	var wg sync.WaitGroup
	for ; r.cold > 0; r.cold-- {
		wg.Go(func() { r.pool.grow() })
	}
	wg.Wait()
}
