package oipbackend_test

import (
	"slices"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/lab/known"
)

func TestKnownIssueWeightsThatDifferOnlyForRealQueriesNeverAnswerAsOneVersion(t *testing.T) {
	known.Issue(t, "machines are compared on some rows of an earlier query, which these weights score alike")
	inVirtualTime(t, func(t *testing.T) {
		f := newFront(t)
		var servers []*scripted
		for i := range 4 {
			servers = append(servers, serve(t, refreshed(1)))
			f.cluster.AddServerAs(servers[i].url+"?per_row=*", "7")
		}
		f.await(features(1, 1))
		time.Sleep(excused)
		for _, s := range servers[:2] {
			s.Store(new(refreshed(2)))
		}
		for range 50 {
			r, _ := f.client.Score(t.Context(), ranking(client.NewTensor("features", slices.Repeat([]float32{1234, 0}, 900), 900, 2)))
			scores := slices.Compact(slices.Sorted(slices.Values(r.Scores)))
			if len(scores) > 1 || (r.ModelVersion == "7" && !slices.Equal(scores, []float32{1234})) {
				t.Fatalf("an answer of version %s has the scores %v, for products that all had 1234", r.ModelVersion, scores)
			}
		}
	})
}

func TestKnownIssueAnEditThatWasPutBackIsNoticedWithoutStatistics(t *testing.T) {
	known.Issue(t, "the configuration is read only after the batch, when it is the old one again")
	editAndPutBack(t, false)
}
