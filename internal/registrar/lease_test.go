package registrar

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"larkspur/internal/lab/virtual"
)

type memoryLease struct {
	world *virtual.World
	end   time.Duration
}

func (l *memoryLease) Lapsed() time.Duration { return max(0, l.world.Now()-l.end) }

func (l *memoryLease) Extend(d time.Duration) error {
	l.end = l.world.Now() + d
	return nil
}

func TestTheWindowCountsFromTheLastGrant(t *testing.T) {
	for _, down := range []time.Duration{time.Second, 4 * time.Second, 20 * time.Second} {
		c := newCluster(t, 1, 3, 1)
		granted := c.Now()
		c.expect(0, 7, Won, ms)
		for _, r := range c.registrars {
			r.Kill()
		}
		c.RunFor(down)
		for i := range c.registrars {
			c.start(i, false)
		}
		restarted := c.Now()
		c.RunUntil(2*Keep, c.claimers[0].Reachable)
		if want := max(granted+LookBack, restarted); c.Now() < want || c.Now() > want+leaseFor+2*beatEvery {
			t.Errorf("after %v down, they vote at %v, want from %v", down, c.Now(), want)
		}
	}
}

func TestAGatewayWaitsForRegistrarsThatRememberLonger(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	stock := NewStockClaimer(c.nodes[0], c.addrs, nil)
	c.registrars[0].Kill()
	c.start(0, false)
	if c.RunFor(Keep - 200*ms); !c.claimers[0].Reachable() || stock.Reachable() {
		t.Error("only the dispatcher should count it")
	}
	if c.RunFor(400 * ms); !stock.Reachable() {
		t.Error("the gateway doesn't count it")
	}
}

func TestALeaseIsBelievedOnlyInItsOwnUntouchedFile(t *testing.T) {
	const down = 300 * ms
	for name, c := range map[string]struct {
		meanwhile func(path string, content []byte) error
		believed  bool
	}{
		"untouched": {func(string, []byte) error { return nil }, true},
		"put back":  {func(path string, b []byte) error { return os.WriteFile(path, b, 0o600) }, false},
		"cut short": {func(path string, b []byte) error { return os.Truncate(path, int64(len(b)-1)) }, false},
		"removed":   {func(path string, _ []byte) error { return os.Remove(path) }, false},
	} {
		path := filepath.Join(t.TempDir(), "lease")
		first, err := OpenLease(path)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := OpenLease(path); err == nil {
			t.Error("two registrars opened one lease")
		}
		content, _ := os.ReadFile(path)
		_ = first.Close()
		time.Sleep(down)
		touched := time.Now()
		if err := c.meanwhile(path, content); err != nil {
			t.Fatal(err)
		}
		second, err := OpenLease(path)
		if err != nil {
			t.Fatal(err)
		}
		// File times are coarse.
		if lapsed := second.Lapsed(); (c.believed && lapsed < down) || (!c.believed && lapsed > time.Since(touched)+down/2) {
			t.Errorf("%s: it lapsed %v ago", name, lapsed)
		}
		_ = second.Close()
	}
}

func TestALeaseOverwritesNoOtherFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notes")
	if err := os.WriteFile(path, []byte("keep me"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := OpenLease(path)
	if content, _ := os.ReadFile(path); err == nil || string(content) != "keep me" {
		t.Errorf("got %v, and the file holds %q", err, content)
	}
}
