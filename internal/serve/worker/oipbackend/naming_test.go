package oipbackend_test

import (
	"testing"

	"larkspur/client"
	"larkspur/internal/serve/oip"
	"larkspur/lab/long"
	"larkspur/lab/tiny"
)

// namedWeight returns the version that an answer names, and the weight that scored it, which is 0 if there was no answer.
func (f *front) namedWeight() (version string, weight float64) {
	r, err := f.client.Score(f.Context(), client.Query{Inputs: []oip.Tensor{features(1, 1)}})
	if err != nil {
		return "", 0
	}
	return r.ModelVersion, oip.FloatAt(&r.Outputs[0], 0)
}

func TestWeightsThatAreReloadedInPlaceNeverAnswerAsTheOperatorsVersion(t *testing.T) {
	t.Parallel()
	for _, settings := range []string{"", "?per_row=*"} {
		server := serve(t, unnamed(1))
		f := newFront(t)
		f.cluster.AddServerAs(server.url+settings, "7")
		if version, weight := f.await(features(1, 1)).namedWeight(); version != "7" || weight != 1 {
			t.Errorf("%q: at first, weight %v answers as %q", settings, weight, version)
		}
		server.Store(new(unnamed(2)))
		tiny.Eventually(t, "the new weights answer", func() bool {
			version, weight := f.namedWeight()
			if weight == 2 && version != "(unknown)" {
				t.Errorf("%q: the new weights answer as %q", settings, version)
			}
			return weight == 2
		})
	}
}

func TestAVersionThatNobodyNamedLosesItsNumberWithItsWeights(t *testing.T) {
	long.Test(t)
	t.Parallel()
	server := serve(t, unnamed(1))
	f := newFront(t)
	f.cluster.AddServerAs(server.url, "")
	if version, _ := f.await(features(1, 1)).namedWeight(); version != "1" {
		t.Errorf("at first, it answers as %q", version)
	}
	server.Store(new(unnamed(2)))
	tiny.Eventually(t, "its answers claim no version", func() bool {
		version, _ := f.namedWeight()
		return version == "(unknown)"
	})
}
