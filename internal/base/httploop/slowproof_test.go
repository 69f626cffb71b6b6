package httploop_test

import (
	"net/http"
	"testing"
	"time"

	"larkspur/internal/base/httploop"
	"larkspur/lab/virtual/tcp"
)

// prompt answers every request at once.
type prompt struct {
	keeper
	latest httploop.Earliest
}

func (p *prompt) Request(x *httploop.Exchange) httploop.Receiver {
	p.latest = x.Earliest()
	return promptly{x}
}

type promptly struct{ x *httploop.Exchange }

func (promptly) Body([]byte) {}
func (p promptly) BodyEnd()  { p.x.Respond(http.StatusOK, nil, nil) }
func (promptly) Deaf()       {}
func (promptly) Done()       {}

func TestAFarClientGivesASlowProofButNotAcrossAPartition(t *testing.T) {
	w, n, s := inVirtualTime()
	p := new(prompt)
	library := tcp.NewLibrary(func(receive func([]byte)) *tcp.Socket { return connect(n, s, true, p, receive) })
	library.Socket.Delay = 225 * time.Millisecond
	callFor := func(span time.Duration) (oldest time.Duration) {
		for range span / (40 * time.Millisecond) {
			library.Call("a", 2<<10)
			w.RunFor(40 * time.Millisecond)
		}
		return n.Now() - p.latest.Likely
	}
	if age := callFor(6 * time.Minute); age > 125*time.Second {
		t.Errorf("with no fault, its calls count as %v old", age)
	}
	library.Socket.Cut(true, false)
	w.RunFor(10 * time.Minute)
	library.Socket.Cut(false, false)
	if age := callFor(100 * time.Second); age < 10*time.Minute {
		t.Errorf("soon after a partition, its calls count as %v old", age)
	}
	if age := callFor(time.Minute); age > 125*time.Second {
		t.Errorf("well after it, its calls count as %v old", age)
	}
}
