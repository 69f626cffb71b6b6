package registrar

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
)

func TestAProxyThatEndsWhileEveryRegistrarIsDownIsNotWaitedFor(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	p := c.connectProxy(0, 1, nil)
	c.RunFor(time.Second)
	if v := p.ask(7); v != Won {
		t.Fatalf("the key is %v", v)
	}
	for _, r := range c.registrars {
		r.Kill()
	}
	c.RunFor(time.Second)
	p.isPaused = true
	p.say(wire.Proxy{Run: 1, Ended: true})
	c.RunFor(2 * time.Second)
	for _, d := range c.disks {
		d.reboots++
	}
	c.restartAll()
	c.answer(0, 8)
}
