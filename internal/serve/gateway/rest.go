package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/process"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// ExplainPath is where a dispatcher tells what it did with the query whose ID is the parameter "id".
const ExplainPath = "/larkspur/explain"

// handler answers a request, or returns why it doesn't. It runs on a front, and must not wait.
type handler func(*restCall, *http.Request) *failure

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c := w.(*restCall)
	if f := h(c, r); f != nil {
		c.fail(f)
	}
}

func (g *Gateway) newRoutes() *http.ServeMux {
	mux := http.NewServeMux()
	guarded := func(pattern string, h handler) { mux.Handle(pattern, g.guard(h)) }
	// Probes need no token, since load balancers often can't send one.
	mux.Handle("GET /v2/health/live", always(func() any { return map[string]bool{"live": true} }))
	mux.Handle("GET /v2/health/ready", handler(g.restReady))
	guarded("GET /v2", always(func() any { return g.serverMetadata() }))
	guarded("GET /v2/models/stats", g.restStats)
	guarded("POST /v2/repository/index", g.restIndex)
	guarded("POST /v2/repository/models/", refuseLoading)
	for _, model := range []string{"/v2/models/{model}", "/v2/models/{model}/versions/{version}"} {
		guarded("GET "+model, g.restMetadata)
		guarded("GET "+model+"/config", g.restConfig)
		guarded("GET "+model+"/stats", g.restStats)
		guarded("GET "+model+"/ready", g.restReady)
		mux.Handle("POST "+model+"/infer", handler(func(w *restCall, r *http.Request) *failure {
			return w.infer(r.PathValue("model"), r.PathValue("version"))
		}))
	}
	guarded("GET "+ExplainPath, g.restExplain)
	guarded("/", func(_ *restCall, r *http.Request) *failure {
		return notFound.because(fmt.Sprintf("%.16s %.128q; queries go to POST /v2/models/%s/infer", r.Method, r.URL.Path, Model))
	})
	return mux
}

// guard admits a request before its handler runs.
func (g *Gateway) guard(h handler) handler {
	return func(w *restCall, r *http.Request) *failure {
		if f := w.admit(r.PathValue("model"), r.PathValue("version")); f != nil {
			return f
		}
		return h(w, r)
	}
}

// admit checks the token, and the model that the path names, if any.
func (c *restCall) admit(model, version string) *failure {
	f := c.authorize()
	if f == nil && model != "" {
		f = c.conn.front.g.checkServed(model, version)
	}
	return f
}

// always returns a handler that never fails.
func always(body func() any) handler {
	return func(w *restCall, _ *http.Request) *failure {
		w.writeJSON(http.StatusOK, body())
		return nil
	}
}

func (g *Gateway) restMetadata(w *restCall, r *http.Request) *failure {
	metadata, f := g.modelMetadata(r.PathValue("model"), r.PathValue("version"))
	if f == nil {
		w.writeJSON(http.StatusOK, oip.MetadataFromProto(metadata))
	}
	return f
}

func (g *Gateway) restReady(w *restCall, r *http.Request) *failure {
	if !g.probe() || !g.hasMachines(r.PathValue("model"), r.PathValue("version")) {
		return unavailable.because("not ready")
	}
	answer := map[string]any{"ready": true}
	if name := r.PathValue("model"); name != "" {
		answer["name"] = name
	}
	w.writeJSON(http.StatusOK, answer)
	return nil
}

func (g *Gateway) restStats(w *restCall, r *http.Request) *failure {
	name, version := r.PathValue("model"), r.PathValue("version")
	w.inquireJSON(func() (any, *failure) { return oip.PlainJSON(g.modelStatistics(name, version)), nil })
	return nil
}

func (g *Gateway) restExplain(w *restCall, r *http.Request) *failure {
	id := r.URL.Query().Get("id")
	if id == "" {
		return invalid.because("the parameter id is missing")
	}
	if g.hooks.Explain == nil {
		return notFound.because("only a dispatcher explains queries")
	}
	t, f := g.askedAbout(w.tenant, r)
	if f != nil {
		return f
	}
	w.inquireJSON(func() (any, *failure) {
		return slices.DeleteFunc(g.explain(id, w.conn.front.loop.NewSignal()), func(e config.Explanation) bool {
			return t.Name != "" && t.Sender() != e.Sender
		}), nil
	})
	return nil
}

// explain searches the dispatcher's traces, which only its loop can do. Only an inquiry may call it. It then keeps its turn
// for a while, so that searches take a quarter of that loop's time at most.
func (g *Gateway) explain(id string, searched process.Signal) []config.Explanation {
	const longestSearch = 5 * time.Millisecond // the rest would be a pause
	var took time.Duration
	var found []config.Explanation
	g.env.Post(func() {
		began := g.now()
		found = g.hooks.Explain(wire.Key(id))
		took = g.since(began)
		searched.Raise()
	})
	if !searched.Wait(process.Forever) {
		return nil
	}
	process.Sleep(g.process, 3*min(took, longestSearch))
	return found
}
