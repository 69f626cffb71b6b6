package oipbackend

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/worker"
	"larkspur/lab/virtual"
)

func TestADispatcherThatSplitsEveryRankingQueryGetsScoresOnlyUnderADeclaration(t *testing.T) {
	for settings, scored := range map[string]bool{"/versions/1?per_row=*": true, "": false} {
		listener, d, w := httptest.NewServer(&server{}), &caller{}, virtual.NewWorld(1)
		t.Cleanup(listener.Close)
		model, err := Connect(t.Context(), listener.URL+"/v2/models/m"+settings, Names{})
		if err != nil {
			t.Fatal(err)
		}
		addr, err := w.Start(node.Peer{Role: node.Dispatcher, Name: "d", Behind: 1}).Listen("", func(node.Conn) node.Handler { return d })
		if err != nil {
			t.Fatal(err)
		}
		profile := &catalog.Type{Name: "box", Slots: 1, Curve: catalog.Curve{{Products: 10, Time: time.Millisecond}}}
		members := config.Membership{Dispatchers: []config.Dispatcher{{Name: "d", Addr: addr}}}
		Serve(w.Start(node.Peer{Role: node.Worker, Name: "m"}), model, profile, Trial{Features: []float64{0, 0}}, worker.Options{Membership: members})
		if !w.RunUntil(2*time.Second, func() bool { return len(d.scores) > 0 }) || strings.Contains(string(d.scores[0]), "upgrade it") == scored {
			t.Errorf("with %q, the results are %q", settings, d.scores)
		}
	}
}
