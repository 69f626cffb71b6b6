package admin

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"larkspur/internal/base/config"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/store"
)

const workersPath = "/v1/workers"

// maxTroubled is how many troubled workers a status names, and so the metrics too. It keeps a lost zone from adding
// thousands of series.
const maxTroubled = 20

// Workers lists the workers, the operator's own too.
func (c *Client) Workers(ctx context.Context, f telemetry.WorkerFilter) (w telemetry.Workers, err error) {
	query := url.Values{"match": {f.Match}, "troubled": {strconv.FormatBool(f.Troubled)}, "limit": {strconv.Itoa(f.Limit)}}
	err = c.do(ctx, workersPath+"?"+query.Encode(), nil, &w)
	return w, err
}

func (s *Server) workers(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	f := telemetry.WorkerFilter{Match: query.Get("match"), Troubled: query.Get("troubled") == "true"}
	if query.Has("limit") {
		var err error
		f.Limit, err = strconv.Atoi(query.Get("limit"))
		if err != nil || f.Limit < 0 {
			write(w, reply{Error: errorf(http.StatusBadRequest, "limit must be a whole number, or 0 for all workers")})
			return
		}
	}
	s.pass(w, request{Path: workersPath, Workers: f})
}

func (s *Service) workers(f telemetry.WorkerFilter) telemetry.Workers {
	s.meter.Advance(s.env.Now())
	var pool []config.WorkerReport
	for _, m := range s.Config().Pool() {
		w := config.WorkerReport{Name: m.Name, Type: m.Type}
		switch m.Stage {
		case store.Requested, store.Booting:
			w.State, w.Reason = config.WorkerBooting, "it is "+string(m.Stage)+", and has not reached a dispatcher yet"
		case store.Draining, store.Evicted:
			w.State, w.Reason = config.WorkerDraining, "it is being released"
		default:
			w.State, w.Reason = config.WorkerGone, "it is in the saved pool, and no dispatcher has reported it lately"
		}
		pool = append(pool, w)
	}
	return s.meter.Workers(pool, f)
}
