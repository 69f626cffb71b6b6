package modelclient

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"sync"

	pb "larkspur/internal/serve/oip/inference"
)

// A configuration that is edited and put back within one batch reads the same after it. But each of Triton's loads starts the model's
// statistics again, so a count of its calls that has fallen shows that.

const statisticsExtension = "statistics"

// Reloads notices that a server has loaded a model, or one of its steps, again. It is safe for concurrent use, and nil for a server
// that keeps no statistics.
type Reloads struct {
	mu     sync.Mutex
	latest Mark
}

// Mark is what was known before a batch.
type Mark struct {
	reloads int
	counts  []uint64 // the highest since the last reload, of the model and then of each step
}

// Mark returns what to give Reloaded after a batch that is about to begin.
func (r *Reloads) Mark() Mark {
	if r == nil {
		return Mark{}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest
}

// Reloaded reports whether a model with that configuration has been loaded again since a mark.
func (c *Client) Reloaded(ctx context.Context, r *Reloads, s Setup, since Mark) (bool, error) {
	if r == nil {
		return false, nil
	}
	var counts []uint64
	for _, m := range append([]loadedModel{{c.Name, c.Version}}, s.called...) {
		count, err := reread(func() (uint64, error) { return c.protocol.successes(ctx, m.name, m.version) })
		if isRefusal(err) { // Triton can reserve the call for its administrators
			return false, nil
		} else if err != nil {
			return false, fmt.Errorf("reading the model's statistics: %w", err)
		}
		counts = append(counts, count)
	}
	return r.note(since, counts), nil
}

func (r *Reloads) note(since Mark, counts []uint64) (reloaded bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if since.reloads != r.latest.reloads {
		return true
	}
	highest := slices.Clone(counts)
	for i := range min(len(counts), len(r.latest.counts)) {
		if i < len(since.counts) && counts[i] < since.counts[i] {
			r.latest = Mark{since.reloads + 1, counts}
			return true
		}
		highest[i] = max(counts[i], r.latest.counts[i])
	}
	r.latest.counts = highest
	return false
}

// loadedModel names a model on the server. Its version may be empty.
type loadedModel struct{ name, version string }

func (r *rest) modelPath(model, version string) string {
	path := r.root + "/models/" + url.PathEscape(model)
	if version != "" {
		path += "/versions/" + url.PathEscape(version)
	}
	return path
}

func (r *rest) successes(ctx context.Context, model, version string) (count uint64, err error) {
	var said struct {
		Versions []struct {
			Calls struct{ Success struct{ Count uint64 } } `json:"inference_stats"`
		} `json:"model_stats"`
	}
	err = r.getJSON(ctx, r.modelPath(model, version)+"/stats", &said)
	for _, v := range said.Versions {
		count += v.Calls.Success.Count
	}
	return count, err
}

func (ch *channel) successes(ctx context.Context, model, version string) (count uint64, err error) {
	said, err := ch.service.ModelStatistics(ctx, &pb.ModelStatisticsRequest{Name: model, Version: version})
	for _, v := range said.GetModelStats() {
		count += v.GetInferenceStats().GetSuccess().GetCount()
	}
	return count, err
}
