package mocktriton

import (
	"encoding/json"
	"io"
	"net/http"

	"larkspur/internal/serve/oip"
)

type object = map[string]any

func (s *Server) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v2", func(w http.ResponseWriter, _ *http.Request) {
		listed := extensions[s.Dialect]
		if s.Statistics {
			listed = append([]string{"statistics"}, listed...)
		}
		answer(w, object{"name": s.Dialect.name(), "extensions": listed}, nil)
	})
	if s.Dialect != KServe {
		mux.HandleFunc("POST /v2/repository/index", func(w http.ResponseWriter, _ *http.Request) { answer(w, s.Index(), nil) })
	}
	mux.HandleFunc("POST /v2/repository/models/{model}/{action}", func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			Parameters struct {
				Config string
				Steps  bool `json:"unload_dependents"`
			}
		}
		_ = json.NewDecoder(r.Body).Decode(&request) // the body may be empty
		answer(w, nil, s.control(order{r.PathValue("action") == "load", r.PathValue("model"), request.Parameters.Config, request.Parameters.Steps}))
	})
	onModel := func(method, suffix string, handle func(http.ResponseWriter, *http.Request, *served)) {
		for _, path := range []string{"/v2/models/{model}", "/v2/models/{model}/versions/{version}"} {
			mux.HandleFunc(method+" "+path+suffix, func(w http.ResponseWriter, r *http.Request) {
				if v, err := s.find(r.PathValue("model"), r.PathValue("version")); err != nil {
					answer(w, nil, err)
				} else {
					handle(w, r, &v)
				}
			})
		}
	}
	onModel(http.MethodGet, "", func(w http.ResponseWriter, _ *http.Request, v *served) { answer(w, v.metadata(), nil) })
	onModel(http.MethodGet, "/ready", func(http.ResponseWriter, *http.Request, *served) {})
	if s.Dialect == Triton {
		onModel(http.MethodGet, "/config", func(w http.ResponseWriter, _ *http.Request, v *served) { answer(w, v.config, nil) })
	}
	count := func(v *served, more uint64) uint64 {
		m := s.model(v.name)
		s.mu.Lock()
		defer s.mu.Unlock()
		m.calls += more
		return m.calls
	}
	onModel(http.MethodGet, "/stats", func(w http.ResponseWriter, _ *http.Request, v *served) {
		answer(w, object{"model_stats": []object{{"inference_stats": object{"success": object{"count": count(v, 0)}}}}}, nil)
	})
	onModel(http.MethodPost, "/infer", func(w http.ResponseWriter, r *http.Request, v *served) {
		s.inferREST(w, r, v)
		count(v, 1)
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.awaitThread()
		mux.ServeHTTP(w, r)
	})
}

// answer gives every error the status 400, as Triton long did.
func answer(w http.ResponseWriter, body any, err error) {
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		body = object{"error": err.Error()}
	}
	if body != nil {
		_ = json.NewEncoder(w).Encode(body) // it fails only if the client has gone
	}
}

func (s *Server) inferREST(w http.ResponseWriter, r *http.Request, v *served) {
	body, _ := io.ReadAll(r.Body) // a short one doesn't parse
	request, err := oip.ReadRequest(r.Header, body)
	var response *oip.Response
	if err == nil {
		response, err = s.infer(v, request)
	}
	if err != nil {
		answer(w, nil, err)
		return
	}
	_, _ = w.Write(response.Write(w.Header(), request.Binary)) // as above
}
