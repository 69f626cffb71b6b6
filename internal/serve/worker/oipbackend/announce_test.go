package oipbackend

import (
	"context"
	"errors"
	"net"
	"net/http/httptest"
	"testing"

	"larkspur/internal/base/wire"
)

func probeAt(t *testing.T, url string, names Names) (*Model, error) {
	m, err := Connect(t.Context(), url, names)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return m.Probe(t.Context(), 10, &Trial{Features: []float64{0}})
}

func TestAServerAtAURLThatTwoVersionsCommandsRaceForIsTakenForNeither(t *testing.T) {
	listener := httptest.NewServer(new(server))
	defer listener.Close()
	url := listener.URL + "/v2/models/m"
	life, end := context.WithCancel(t.Context())
	defer end()
	for _, c := range []struct {
		version string
		want    error
	}{{"1", nil}, {"1", nil}, {"2", errContested}} {
		(&process{life: life}).announce(url, c.version, nil)
		if _, err := probeAt(t, url, Names{Version: c.version, Basis: LoadedByName}); !errors.Is(err, c.want) {
			t.Errorf("version %s got %v", c.version, err)
		}
	}
}

func TestAServerOnAnotherHostThatWasReadyBeforeItsURLWasPrintedNamesNoVersion(t *testing.T) {
	s := new(server)
	listener := httptest.NewServer(s)
	defer listener.Close()
	url := listener.URL + "/v2/models/m"
	for _, c := range []struct {
		local, ready bool
		want         wire.Naming
	}{{false, true, wire.Unnamed}, {false, false, wire.Named}, {true, true, wire.Named}} {
		s.down.Store(!c.ready)
		names := Names{Version: "2", Basis: LoadedByName}.printedBy(t.Context(), url, func(net.IP) bool { return c.local })
		s.down.Store(false)
		if m, err := probeAt(t, url, names); err != nil || m.naming() != c.want {
			t.Errorf("%+v doesn't hold: %v", c, err)
		}
	}
}

func TestAServerLosesItsNameToALaterCommandOnlyIfThatMayHaveOpenedItsSocket(t *testing.T) {
	before := listeners()
	listener := httptest.NewServer(new(server))
	defer listener.Close()
	url := listener.URL + "/v2/models/later"
	m, err := probeAt(t, url, Names{Version: "1", Basis: LoadedByName})
	if err != nil {
		t.Fatal(err)
	}
	rival := &process{life: t.Context()}
	rival.announce(url, "2", new(listeners()))
	if m.checkContest() || m.naming() != wire.Named {
		t.Error("a command that began after the socket was open has taken its name")
	}
	rival.announce(url, "3", &before)
	if !m.checkContest() || m.naming() != wire.Unnamed {
		t.Error("it has kept its name beside a command that began before")
	}
}
