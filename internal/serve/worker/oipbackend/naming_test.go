package oipbackend_test

import (
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"larkspur/client"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/loopback"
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
	inVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestACatalogsVersionIsOnlyItsOwnModels(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		for described, want := range map[string]string{"m": "7", "search": "1"} {
			m, err := oipbackend.Connect(t.Context(), serve(t, unnamed(1)).url, oipbackend.Names{Described: catalog.ModelID{Model: described, Version: "7"}})
			if err != nil {
				t.Fatal(err)
			}
			defer m.Close()
			rows := wire.Rows{Count: 1, Format: wire.Format{IDBytes: 4, Features: 2}, IDs: make([]byte, 4), Features: make([]byte, 8)}
			if _, by, err := m.Score(t.Context(), []wire.Rows{rows}); err != nil || by.Version != want {
				t.Errorf("under a catalog of %s/7, the model m is listed as %v: %v", described, by, err)
			}
		}
	})
}

func TestTheCheckOfANameMakesUpNoIDAndIgnoresAnUnsteadyOutput(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var calls atomic.Int64
		timed := func(weight float32) script {
			s := unnamed(weight)
			s.inputs, s.outputs = append(s.inputs, declare("products", oip.Uint64, -1)), append(s.outputs, declare("call", oip.Int64, 1))
			s.model = func(in []oip.Tensor) []oip.Tensor {
				if ids, _ := client.Values[uint64](in, "products"); slices.Min(ids) != 1500 {
					t.Errorf("the model got the products %v", ids)
				}
				return append(unnamed(weight).model(in), client.NewTensor("call", []int64{calls.Add(1)}, 1))
			}
			return s
		}
		m, err := oipbackend.Connect(t.Context(), serve(t, timed(1)).url, oipbackend.Names{})
		if err == nil {
			defer m.Close()
			m, err = m.Probe(t.Context(), 100, &oipbackend.Trial{Product: 1500, Features: []float64{0, 0}})
		}
		if err != nil {
			t.Fatal(err)
		}
		direct := func(weight float32) func(*oip.Request) (*oip.Response, error) {
			return func(r *oip.Request) (*oip.Response, error) {
				return &oip.Response{Outputs: timed(weight).model(r.Inputs)}, nil
			}
		}
		first := m.Fingerprint(direct(1))
		same, _ := first.Hold(direct(1))
		other, _ := first.Hold(direct(2))
		if !same || other {
			t.Errorf("the same weights hold: %v; others hold: %v", same, other)
		}
	})
}

func TestACommandThatPrintsAnotherServersURLIsNotTakenForIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		network       string
		script        script
		early, usable bool
	}{
		{"tcp", unnamed(1), true, false}, {"unix", unnamed(1), true, false}, {"tcp", scaled(1), true, true},
		{"tcp", unnamed(1), false, true}, {"unix", unnamed(1), false, true},
	} {
		folder, err := os.MkdirTemp("", "") // a socket's path must be short
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = os.RemoveAll(folder) })
		address, scheme := strings.TrimSuffix(loopback.AnyPort(), "0")+"18099", "http"
		if c.network == "unix" {
			address, scheme = folder+"/socket", "http+unix"
		}
		listen := func() {
			socket, err := net.Listen(c.network, address)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = socket.Close() })
			server := new(scripted)
			server.Store(&c.script)
			go func() { _ = http.Serve(socket, server) }()
		}
		if c.early {
			listen()
		}
		verdict := make(chan error, 1)
		go func() {
			command := []string{"sh", "-c", `touch "$1"; echo "$0"; exec sleep 600`, scheme + "://" + address + "/v2/models/m", folder + "/ran"}
			m, err := oipbackend.StartServer(t.Context(), command, oipbackend.Names{Version: "2", Basis: oipbackend.LoadedByName}, io.Discard, func(error) {})
			if err == nil {
				defer m.Close()
				_, err = m.Probe(t.Context(), 100, &oipbackend.Trial{Features: []float64{0, 0}})
			}
			verdict <- err
		}()
		if !c.early {
			tiny.Eventually(t, "the command runs", func() bool { _, err := os.Stat(folder + "/ran"); return err == nil })
			listen()
		}
		if err := <-verdict; (err == nil) != c.usable {
			t.Errorf("%s, version %q, listening before the command: %v. The worker got %v", c.network, c.script.version, c.early, err)
		}
	}
}
