package gateway

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/httploop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/tracing"
)

var noSniff, jsonType = []string{"nosniff"}, []string{"application/json"}

var lengthField = strings.ToLower(oip.LengthHeader)

// restCall is one REST request, by either version of HTTP.
type restCall struct {
	*call
	// The model and the version in a query's path, and its headers.
	model, version, encoding, jsonLength string

	answered *Job       // whose answer is leaving, if any
	delayed  node.Timer // see respond

	// A request that isn't a query may have a short body, which goes to useBody.
	shortBody []byte
	useBody   func([]byte)
}

func (g *Gateway) openREST(base *call) httploop.Receiver {
	c := &restCall{call: base}
	method, path := c.exchange.Field(":method"), c.exchange.Field(":path")
	if model, version, ok := plainInferPath(path); ok && method == http.MethodPost {
		if f := c.infer(model, version); f != nil {
			c.fail(f)
		}
	} else if r, err := c.exchange.Request(); err != nil {
		c.fail(invalid.because("the path can't be parsed"))
	} else {
		c.conn.spend(otherCallWork)
		g.routes.ServeHTTP(c, r)
	}
	return c
}

// plainInferPath spares nearly every query the router, and the http.Request that it needs. It leaves it those paths that it
// would clean or unescape.
func plainInferPath(path string) (model, version string, ok bool) {
	plain := func(segment string) bool {
		return segment != "" && segment[0] != '.' && !strings.ContainsFunc(segment, specialInPath)
	}
	path, prefixed := strings.CutPrefix(path, "/v2/models/")
	path, suffixed := strings.CutSuffix(path, "/infer")
	model, version, versioned := strings.Cut(path, "/versions/")
	plainModel := prefixed && suffixed && plain(model)
	return model, version, plainModel && (!versioned || plain(version))
}

func specialInPath(c rune) bool {
	switch c {
	case '/', '%', '?':
		return true
	}
	return c <= ' ' || c > '~'
}

// Header, WriteHeader and Write make a call an http.ResponseWriter, for the router's own redirects, which need no body.
func (c *restCall) Header() http.Header         { return c.conn.front.header }
func (c *restCall) WriteHeader(code int)        { c.respond(code, nil) }
func (c *restCall) Write(b []byte) (int, error) { return len(b), nil }

// respond gives the whole answer, once its caller has waited out its overhead.
func (c *restCall) respond(code int, body []byte) {
	var delay time.Duration
	if j := c.answered; j == nil || (j.request.failure != nil && j.request.failure.kind != overloaded) {
		delay = c.conn.answerDelay()
	}
	if delay <= 0 {
		c.respondNow(code, body)
		return
	}
	loop, header, kept := c.conn.front.loop, c.Header().Clone(), slices.Clone(body)
	clear(c.Header())
	c.delayed = loop.NewTimer(func() {
		if !c.exchange.Answered() {
			maps.Copy(c.Header(), header)
			c.respondNow(code, kept)
		}
	})
	c.delayed.Set(loop.Now() + delay)
}

func (c *restCall) respondNow(code int, body []byte) {
	c.announce(code, len(body))
	c.exchange.Write(body, nil)
	c.exchange.Finish(nil)
}

// announce begins the answer, with the headers that have been set.
func (c *restCall) announce(code, length int) {
	if c.conn.late {
		c.conn.served.Drain()
	}
	header := c.Header()
	header["X-Content-Type-Options"] = noSniff
	c.exchange.Announce(code, header, length)
	clear(header)
}

func (c *restCall) writeJSON(code int, v any) {
	body, _ := json.Marshal(v) // our own types hold nothing that JSON can't
	c.conn.spend(time.Duration(len(body)) * slowestDecoding)
	c.Header()["Content-Type"] = jsonType
	c.respond(code, append(body, '\n'))
}

func (c *restCall) fail(f *failure) {
	if f.kind == unauthenticated {
		c.Header().Set("WWW-Authenticate", "Bearer")
	}
	front, text := c.conn.front, f.Error()
	if f.mark != "" {
		text = wire.ErrorText(f.mark + ": " + text)
	}
	body := append(oip.AppendString(append(front.out, `{"error":`...), text), "}\n"...)
	c.Header()["Content-Type"] = jsonType
	c.respond(f.http, body)
	front.keep(body)
}

// infer admits a query, whose body is then read.
func (c *restCall) infer(model, version string) *failure {
	g, x := c.conn.front.g, c.exchange
	f := c.authorizeQuery()
	if f == nil && !c.informs {
		f = g.checkServed(model, version)
	}
	switch {
	case f != nil:
		return g.refused(f)
	case c.conn.turnsAway(c.tenant):
		return g.refused(unavailable.because(string(causeNoCPU)))
	case x.Length() > MaxBodyBytes:
		return g.refused(readFailure(errTooLarge))
	}
	if f := c.sending.readDate(x.Field(sentAtHeader)); f != nil {
		return g.refused(f)
	}
	var traceparent []string
	for _, f := range x.Fields() {
		if f.Name == tracing.Header {
			traceparent = append(traceparent, f.Value)
		}
	}
	c.parent, c.model, c.version = tracing.FromHeader(traceparent), model, version
	c.encoding, c.jsonLength = strings.ToLower(x.Field("content-encoding")), x.Field(lengthField)
	if c.encoding == "identity" {
		c.encoding = ""
	}
	c.arriving = c.newJob(c, x.Length())
	x.Fit(x.Length())
	if c.arriving.request.failure != nil {
		c.BodyEnd()
	}
	return nil
}

// readShortBody calls use once the body of a request that isn't a query has come.
func (c *restCall) readShortBody(use func([]byte)) {
	c.useBody = use
	c.exchange.Fit(min(c.exchange.Length(), maxOtherBytes))
}

// Body implements httploop.Receiver. A body that there is no room for is refused without waiting for the rest.
func (c *restCall) Body(b []byte) {
	if j := c.arriving; j != nil {
		c.conn.earnForBytes(len(b))
		j.request.failure = j.request.meter.add(b)
		if j.request.failure != nil {
			c.BodyEnd()
		}
	} else if c.useBody != nil && len(c.shortBody)+len(b) > maxOtherBytes {
		c.useBody = nil
		c.fail(tooLarge.because(fmt.Sprintf("a body that isn't a query may have %d bytes", maxOtherBytes)))
	} else if c.useBody != nil {
		c.shortBody = append(c.shortBody, b...)
	}
}

func (c *restCall) BodyEnd() {
	if c.useBody != nil {
		c.useBody(c.shortBody)
	}
	if j := c.arriving; j != nil {
		c.arriving = nil
		c.conn.front.take(j, c.encoding, c.exchange.Age())
	}
}

func (c *restCall) text(body []byte) int { return len(oip.JSONPart(c.jsonLength, body)) }

func (c *restCall) decode(j *Job, body []byte) *failure {
	g := c.conn.front.g
	shed := j.request.shed
	if shed {
		if id, sure := oip.PeekJSONID(c.jsonLength, body); sure {
			return g.shed(j, id, time.Time{})
		}
	}
	if f := j.request.meter.takeWeight(oip.WeighJSON(c.jsonLength, body)); f != nil {
		return f
	}
	request, err := oip.ReadRequestBody(c.jsonLength, body)
	switch {
	case err != nil:
		return invalid.because(err.Error())
	case shed && len(request.ID) <= wire.MaxIDBytes:
		return g.shed(j, request.ID, request.SentAt)
	}
	request.Model, request.Version, j.request.rest = c.model, c.version, true
	return g.prepare(j, request)
}

// answer implements caller. The job's Left is called at once if its client has gone, by respondLarge for a large
// answer, and otherwise by Done.
func (c *restCall) answer(j *Job) {
	front, gone := c.conn.front, c.exchange.Answered()
	response, f := front.g.outcome(j, gone)
	switch {
	case gone:
		j.Left()
		return
	case f != nil:
		c.answered = j
		c.fail(f)
	case j.large():
		c.respondLarge(j, detach(response))
		return
	default:
		c.answered = j
		body := response.Append(front.out, c.Header(), j.request.binary)
		j.request.meter.force(len(body))
		c.respond(http.StatusOK, body)
		front.keep(body)
	}
	j.buffer.Release()
}

func (c *restCall) Deaf() { c.exchange.Cancel() }

func (c *restCall) Done() {
	c.call.Done()
	if c.delayed != nil {
		c.conn.settle()
		c.conn.setBetween(true)
		c.delayed.Set(node.Never)
	}
	if c.answered != nil {
		c.answered.Left()
	}
}
