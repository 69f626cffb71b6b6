package standin

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"

	"k8s.io/client-go/rest"
)

// Fault handles a call in the API server's place.
type Fault func(w http.ResponseWriter, r *http.Request, server http.Handler)

// Well passes every call on.
func Well(w http.ResponseWriter, r *http.Request, server http.Handler) { server.ServeHTTP(w, r) }

// Down hangs up on every call.
func Down(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }

// Throttle answers as the API server's flow control does when its queues are full.
func Throttle(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	w.Header().Set("Retry-After", "1")
	http.Error(w, "Too many requests, please try again later.", http.StatusTooManyRequests)
}

// LoseReply has a write carried out, and then hangs up.
func LoseReply(w http.ResponseWriter, r *http.Request, server http.Handler) {
	if r.Method == http.MethodGet {
		server.ServeHTTP(w, r)
		return
	}
	server.ServeHTTP(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}

// Sometimes gives a seeded share of the calls one fault, and the rest another.
func Sometimes(share float64, fault, otherwise Fault) Fault {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(uint64(1000*share), 0))
	return func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		mu.Lock()
		hit := random.Float64() < share
		mu.Unlock()
		if hit {
			fault(w, r, server)
		} else {
			otherwise(w, r, server)
		}
	}
}

// Door is the way from one namespace's pods to the API server. So a test can play faults there, while others run beside it.
type Door struct {
	addr    *net.TCPAddr
	trusted []byte
	server  http.Handler

	mu    sync.Mutex
	fault Fault
	lasts context.Context // until the next fault
	end   context.CancelFunc
}

// Door returns a namespace's door.
func (c *Cluster) Door(namespace string) *Door {
	c.mu.Lock()
	defer c.mu.Unlock()
	if d := c.doors[namespace]; d != nil {
		return d
	}
	quiet := log.New(io.Discard, "", 0)
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(apiServer)))
	proxy.Transport, proxy.ErrorLog = &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}, quiet
	listener := must(net.Listen("tcp", bridgeIP+":0"))
	d := &Door{addr: listener.Addr().(*net.TCPAddr), trusted: c.doorCert, server: proxy, end: func() {}}
	d.Play(Well)
	front := &http.Server{Handler: d, ErrorLog: quiet, TLSConfig: &tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(c.doorCert, c.doorKey))}}}
	go func() { check(front.ServeTLS(listener, "", "")) }()
	c.doors[namespace] = d
	return d
}

// Play gives a fault to all calls from now on, and breaks the watches that are open.
func (d *Door) Play(fault Fault) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.end()
	d.fault = fault
	d.lasts, d.end = context.WithCancel(context.Background())
}

func (d *Door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	d.mu.Lock()
	fault, lasts := d.fault, d.lasts
	d.mu.Unlock()
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	if r.URL.Query().Has("watch") {
		defer context.AfterFunc(lasts, cancel)()
	}
	fault(w, r.WithContext(ctx), d.server)
}

// Through returns an administrator's way through a door.
func (c *Cluster) Through(d *Door) *rest.Config {
	return &rest.Config{Host: "https://" + d.addr.String(), BearerToken: c.token, TLSClientConfig: rest.TLSClientConfig{CAData: d.trusted}}
}
