package rig

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"

	"larkspur/test/audit/judge"
)

// Mishap is what a proxy does to the first change that an operator's command sends.
type Mishap int

// The mishaps.
const (
	Delayed   Mishap = iota // the request is held, and then delivered
	ReplyLost               // it is delivered, and the connection breaks in place of the reply
	Repeated                // it is delivered, and delivered again later, as a proxy's retry would be
)

// DelayBudget runs `larkspur budget` through a proxy, which calls meanwhile in the middle of the mishap.
func (c *Cluster) DelayBudget(usd float64, mishap Mishap, meanwhile func()) {
	leader := c.Leader()
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: leader.http})
	held, released := make(chan struct{}), make(chan struct{})
	var met atomic.Bool
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Host = leader.http
		if r.Method != http.MethodPost || met.Swap(true) {
			proxy.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body) // a part of one is refused
		deliver := func(w http.ResponseWriter) {
			again := r.Clone(context.WithoutCancel(r.Context()))
			again.Body = io.NopCloser(bytes.NewReader(body))
			proxy.ServeHTTP(w, again)
		}
		if mishap != Delayed {
			deliver(httptest.NewRecorder())
		}
		close(held)
		<-released
		if mishap == ReplyLost {
			panic(http.ErrAbortHandler)
		}
		deliver(w)
	})}
	listener := must(net.Listen("tcp", c.host+":0"))
	go func() { _ = server.Serve(listener) }() // until it is closed
	defer server.Close()

	f, done := judge.Fault{Kind: "budget", At: c.now(), Amount: micros(usd)}, make(chan bool, 1)
	go func() {
		done <- c.command("budget", fmt.Sprint(usd), "--admin", listener.Addr().String()+","+listener.Addr().String())
	}()
	select {
	case <-held:
	case <-done:
		abortf("the command ended without sending a change")
	}
	func() {
		defer close(released)
		meanwhile()
	}()
	f.Unsure = !<-done
	f.Until = c.now()
	c.note(func(e *judge.Evidence) { e.Faults = append(e.Faults, f) })
}
