package oipbackend

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/oip/codec"
	"larkspur/internal/serve/worker/modelclient"
	"larkspur/lab/mocktriton"
)

// hiccupingServer is a Triton that has loaded the model "a", behind a proxy that can fail calls.
type hiccupingServer struct {
	*mocktriton.Server
	status int
	// The proxy passes so many reads of a configuration. From the next one on, it fails so many calls of any kind.
	passes, failures atomic.Int32
	deniesGreeting   atomic.Bool
}

func startHiccupingServer(t *testing.T, status int) *hiccupingServer {
	s := &hiccupingServer{status: status}
	repository := mocktriton.Repository(t.TempDir())
	var err error
	s.Server, err = mocktriton.Start(mocktriton.Options{Repository: repository, Wrap: s.proxy})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	if err := errors.Join(repository.Put("a", 1, mocktriton.Weights{}), s.Load("a", "")); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s *hiccupingServer) proxy(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/config") {
			s.passes.Add(-1)
		}
		if (r.URL.Path == "/v2" && s.deniesGreeting.Load()) || (s.passes.Load() < 0 && s.failures.Add(-1) >= 0) {
			http.Error(w, "try again", s.status)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s *hiccupingServer) fail(after, calls int32) {
	s.passes.Store(after)
	s.failures.Store(calls)
}

func (s *hiccupingServer) url() string { return "http://" + s.HTTP + "/v2/models/a" }

var hiccups = []int{http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusServiceUnavailable}

func TestAServerThatFailedAReadAtTheJoinIsNotTakenToStateNoConfiguration(t *testing.T) {
	for _, status := range append([]int{http.StatusBadRequest, http.StatusNotFound}, hiccups...) {
		for passes := range int32(2) {
			t.Run(fmt.Sprint(status, " after ", passes), func(t *testing.T) {
				s := startHiccupingServer(t, status)
				s.fail(passes, 2)
				m, err := Connect(t.Context(), s.url(), Names{})
				if err != nil {
					t.Fatal(err)
				}
				defer m.Close()
				s.fail(0, 0)
				if err := errors.Join(s.Repository.Configure("a", mocktriton.Config{Bias: 1}), s.Load("a", "")); err != nil {
					t.Fatal(err)
				}
				if err := m.checkConfig(t.Context()); !errors.Is(err, modelclient.ErrOtherConfig) {
					t.Errorf("after a change, the check gave %v", err)
				}
			})
		}
	}
}

func TestAFailedReadOfTheConfigurationIsRepeatedAndIsNoChange(t *testing.T) {
	for _, status := range hiccups {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			s := startHiccupingServer(t, status)
			m, err := Connect(t.Context(), s.url(), Names{})
			if err != nil {
				t.Fatal(err)
			}
			defer m.Close()
			s.fail(0, 2)
			if err := m.checkConfig(t.Context()); err != nil {
				t.Errorf("with two failed calls, the check gave %v", err)
			}
			s.fail(0, 1000)
			if err := m.checkConfig(t.Context()); err == nil || errors.Is(err, errChanged) {
				t.Errorf("with every call failing, the check gave %v", err)
			}
		})
	}
}

func TestNoRunOfRefusalsTurnsTheCheckOff(t *testing.T) {
	s := startHiccupingServer(t, http.StatusBadRequest)
	s.fail(0, 1)
	m, err := Connect(t.Context(), s.url(), Names{})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	if d := m.digest(); d.Settings != wire.HiddenSettings {
		t.Errorf("it would join with the digest %s", d)
	}
	s.fail(0, 1000)
	for range 3 {
		if err := m.checkConfig(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	s.fail(0, 0)
	if err := m.checkConfig(t.Context()); !errors.Is(err, errChanged) {
		t.Errorf("once the server shows its configuration, the check gives %v", err)
	}
}

func TestAServerThatOnceDeniedHavingExtensionsIsAskedAgain(t *testing.T) {
	s := startHiccupingServer(t, http.StatusNotFound)
	s.deniesGreeting.Store(true)
	m, err := Connect(t.Context(), s.url(), Names{})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	before := m.checkGreeting(t.Context())
	s.deniesGreeting.Store(false)
	if after := m.checkGreeting(t.Context()); before != nil || !errors.Is(after, errChanged) {
		t.Errorf("the check gave %v, and once the server had listed its extensions, %v", before, after)
	}
}

func TestAConfigurationCountsThoughTheServerCannotListItsExtensions(t *testing.T) {
	s := startHiccupingServer(t, http.StatusNotFound)
	direct := digestAt(t, s.url())
	s.deniesGreeting.Store(true)
	if behindProxy := digestAt(t, s.url()); behindProxy != direct {
		t.Errorf("the digest is %s, and with no greeting %s", direct, behindProxy)
	}
	s.fail(0, 1)
	m, err := Connect(t.Context(), s.url(), Names{})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	if err := m.checkGreeting(t.Context()); !errors.Is(err, errChanged) {
		t.Errorf("after one failed read at the join, the check gave %v", err)
	}
}

// digestAt returns the digest of the model at a URL, which must pass the checks that it has while it serves.
func digestAt(t *testing.T, url string) wire.ConfigDigest {
	m, err := Connect(t.Context(), url, Names{})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	if err := errors.Join(m.checkConfig(t.Context()), m.checkGreeting(t.Context())); err != nil {
		t.Fatal(err)
	}
	return m.digest()
}

// digestOfAnswers returns the digest of a server that has one answer at /v2, or none, and another at every other path.
func digestOfAnswers(t *testing.T, greeting, other string) wire.ConfigDigest {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != "/v2":
			_, _ = io.WriteString(w, other)
		case greeting == "":
			http.NotFound(w, r)
		default:
			_, _ = io.WriteString(w, greeting)
		}
	}))
	defer s.Close()
	return digestAt(t, s.URL+"/v2/models/a")
}

func TestAConfigurationThatIsTooLargeToPassOnStillHasADigest(t *testing.T) {
	large := fmt.Sprintf(`{"name": "a", "parameters": {"words": {"string_value": "%s"}}}`, strings.Repeat("a", wire.MaxConfigBytes))
	if d := digestOfAnswers(t, `{"extensions": ["model_configuration"]}`, large); !d.Stated() {
		t.Errorf("its digest is %s", d)
	}
}

func TestADigestOfAServerThatStatesNoConfigurationCoversItsContentTypeAndNoOtherParameter(t *testing.T) {
	digest := func(contentType, host string) wire.ConfigDigest {
		return digestOfAnswers(t, "", fmt.Sprintf(`{"name": "a", "parameters": {"content_type": %q, "host": %q}}`, contentType, host))
	}
	if first := digest("np", "a"); first.Stated() || digest("np", "b") != first || digest("pd", "a") == first {
		t.Errorf("the digest is %s, on another host %s, and with another content type %s", first, digest("np", "b"), digest("pd", "a"))
	}
}

func TestADigestCoversTheStartCommandAndNotTheProtocol(t *testing.T) {
	s := startHiccupingServer(t, 0)
	digest := func(url string, start ...string) wire.ConfigDigest {
		m, err := Connect(t.Context(), url, Names{Type: &catalog.Type{Start: start}})
		if err != nil {
			t.Fatal(err)
		}
		defer m.Close()
		return m.digest()
	}
	first := digest(s.url(), "serve", "--scale=1")
	if byGRPC, edited := digest("grpc://"+s.GRPC+"/v2/models/a", "serve", "--scale=1"), digest(s.url(), "serve", "--scale=2"); byGRPC != first || edited == first {
		t.Errorf("the digest is %s, by gRPC %s, and with an edited command %s", first, byGRPC, edited)
	}
}

func TestADigestOfAServerThatStatesNoConfigurationCoversItsTensors(t *testing.T) {
	digest := func(inputs ...tensor.Spec) wire.ConfigDigest {
		return (&Model{Codec: new(codec.Codec), metadata: oip.Metadata{Inputs: inputs}}).digest()
	}
	a, b, wider := tensor.Spec{Name: "a", Shape: []int64{2}}, tensor.Spec{Name: "b"}, tensor.Spec{Name: "a", Shape: []int64{3}}
	if first := digest(a, b); first.Settings != wire.NoSettings || digest(b, a) != first || digest(wider, b) == first {
		t.Errorf("the digest is %s, in another order %s, and with a wider input %s", first, digest(b, a), digest(wider, b))
	}
}

func TestABatchLeavesItsSlotBeforeItsConfigurationIsReadAndStillFailsForAChange(t *testing.T) {
	s := startHiccupingServer(t, 0)
	m, err := Connect(t.Context(), s.url(), Names{})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	s.fail(1000, 0)
	scores, _, err := m.ScoreInSlot(t.Context(), (&Trial{Features: []float64{1, 2}}).rows(1, m), func() {
		if reads := 1000 - s.passes.Load(); reads > 0 {
			t.Errorf("it held its slot for %d reads", reads)
		}
		if err := errors.Join(s.Repository.Configure("a", mocktriton.Config{Bias: 1}), s.Load("a", "")); err != nil {
			t.Error(err)
		}
	})
	if scores != nil || !errors.Is(err, modelclient.ErrOtherConfig) {
		t.Errorf("it got %d bytes of scores, and %v", len(scores), err)
	}
}
