package oipbackend

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/worker/modelclient"
)

func TestNoVersionIsGivenAURLAtWhichAnotherAnswers(t *testing.T) {
	t.Parallel()
	one, two := catalog.ModelID{Model: "m", Version: "1"}, catalog.ModelID{Model: "m", Version: "2"}
	for _, printed := range []bool{true, false} {
		started := filepath.Join(t.TempDir(), "started")
		first := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if _, err := os.Stat(started); err != nil {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		t.Cleanup(first.Close)
		url := first.URL + "/v2/models/m"
		kind := catalog.Type{Start: []string{"sh", "-c", `touch "$1"; echo "$2"; exec sleep 600`, "{model}-{version}", started, url}}
		if !printed {
			kind.ModelURL = url
		}
		s := &processes{life: t.Context(), profile: &kind, log: io.Discard}
		if _, err := s.load(t.Context(), one, new(Names), modelclient.LoadOptions{}, func(error) {}); err != nil {
			t.Fatal(err)
		}
		if _, err := s.load(t.Context(), two, new(Names), modelclient.LoadOptions{}, func(error) {}); err == nil {
			t.Errorf("printed: %v. The second version is loaded at the first's URL", printed)
		}
		neighbour := &processes{life: t.Context(), profile: &kind, log: io.Discard}
		if _, err := neighbour.load(t.Context(), two, new(Names), modelclient.LoadOptions{}, func(error) {}); err == nil && !printed {
			t.Error("another machine of the host has loaded the second version at the first's URL")
		}
	}
}
