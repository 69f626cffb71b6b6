package gateway_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/credentials/insecure"

	"larkspur/internal/base/node"
	"larkspur/lab/long"
	"larkspur/lab/tiny"
)

// heldFor is over the 3 s that any undated request is taken to have waited.
const heldFor = 4 * time.Second

// expectAge checks that the backend was told of all that its latest query had waited.
func (p *padder) expectAge(t *testing.T, least time.Duration) {
	t.Helper()
	if age := time.Duration(p.age.Load()); age < least {
		t.Errorf("the request waited for %v, and counts as %v old", least, age)
	}
}

// asker sends an ID on its one connection, and reports whether it got a response.
type asker = func(id string) bool

func byHTTP1(conn net.Conn, headers string) asker {
	ask, _ := untilClosed(conn, headers)
	return ask
}

// reconnecting opens another connection only when an answer has told it to, as every HTTP/1.1 client does.
func reconnecting(t *testing.T, d tiny.Dispatcher) asker {
	ask, closed := untilClosed(dial(t, d.HTTP), "")
	return func(id string) bool {
		if *closed {
			ask, closed = untilClosed(dial(t, d.HTTP), "")
		}
		return ask(id)
	}
}

// untilClosed also tells whether the latest answer has ended the connection.
func untilClosed(conn net.Conn, headers string) (_ asker, closed *bool) {
	answers, closed := bufio.NewReader(conn), new(bool)
	return func(id string) bool {
		_, _ = io.WriteString(conn, strings.Replace(post(body(id, 0)), "Host:", headers+"Host:", 1))
		r, err := http.ReadResponse(answers, nil)
		if err != nil {
			return false
		}
		defer r.Body.Close()
		_, _ = io.Copy(io.Discard, r.Body)
		*closed = r.Close
		hungUp := r.StatusCode == http.StatusRequestTimeout
		return !hungUp && r.StatusCode != http.StatusConflict && r.StatusCode != http.StatusServiceUnavailable
	}, closed
}

// stockClients each open a connection without TLS.
var stockClients = map[string]func(*testing.T, tiny.Dispatcher) asker{
	"HTTP/1.1": reconnecting,
	"gRPC":     grpcClients["gRPC"],
	"stream":   grpcClients["stream"],
	"a client that reads only after it has written": func(t *testing.T, d tiny.Dispatcher) asker {
		predicted, _ := cCore(t, d.GRPC)
		return predicted
	},
	"a client that reads only before it writes": func(t *testing.T, d tiny.Dispatcher) asker { return lazyClient(dial(t, d.GRPC)) },
}

// relay returns the dispatcher as it is reached through a TCP proxy.
func (p *partition) relay(t *testing.T, d tiny.Dispatcher) tiny.Dispatcher {
	d.HTTP, d.GRPC = p.before(t, d.HTTP), p.before(t, d.GRPC)
	return d
}

// atOnce runs the cases side by side, however few cores there are, since they only wait.
func atOnce(t *testing.T, cases map[string]func(*testing.T)) {
	var all sync.WaitGroup
	for name, run := range cases {
		all.Go(func() { t.Run(name, run) })
	}
	all.Wait()
}

// The proxy's host acknowledges every packet, so TCP shows nothing. To the gateway, any partition is this case or an easier one.
func TestARequestIsAsOldAsItsWaitInATCPProxy(t *testing.T) {
	long.Test(t)
	t.Parallel()
	cases := map[string]func(*testing.T){}
	for name, connect := range stockClients {
		for _, idle := range []time.Duration{0, 1500 * time.Millisecond} {
			cases[fmt.Sprint(name, " after ", idle)] = func(t *testing.T) {
				backend, d := beforeAPadder(t, 4)
				p := new(partition)
				ask := connect(t, p.relay(t, d))
				ask("first")
				time.Sleep(idle)
				p.Lock()
				time.AfterFunc(heldFor+100*time.Millisecond, p.Unlock)
				if !ask("held") {
					t.Error("it got no response, though the registrars remember that far back")
				}
				backend.expectAge(t, heldFor)
			}
		}
	}
	atOnce(t, cases)
}

func TestARequestIsAsOldAsItsWaitForAPausedGateway(t *testing.T) {
	t.Parallel()
	cases := map[string]func(*testing.T){}
	for name, connect := range stockClients {
		cases[name] = func(t *testing.T) {
			backend, d := beforeAPadder(t, 4)
			ask := connect(t, d)
			ask("first")
			time.AfterFunc(heldFor+100*time.Millisecond, d.Gateway.FreezeFronts())
			ask("held")
			backend.expectAge(t, heldFor)
		}
	}
	atOnce(t, cases)
}

// It may have waited in a balancer, where no connection of ours can see it.
func TestAnUndatedRequestIsNeverTakenForANewOne(t *testing.T) {
	backend, d := beforeAPadder(t, 4)
	byHTTP1(dial(t, d.HTTP), "")("a")
	backend.expectAge(t, 3*time.Second)
}

// grpc-js answers no ping while its event loop is busy, and then writes its request before it reads.
func TestAClientThatHasStoodStillIsServed(t *testing.T) {
	t.Parallel()
	predicted, read := cCore(t, tiny.Start(t, tiny.Options{}).Dispatchers[0].GRPC)
	predicted("first")
	read(1000, 500*time.Millisecond)
	time.Sleep(2200 * time.Millisecond)
	for i := range 10 {
		if !predicted(fmt.Sprint(i)) {
			t.Fatalf("query %d got no prediction", i)
		}
	}
}

// A balancer that speaks HTTP opens a connection of its own once it wakes, so the request looks new in every way.
func TestACopyThatABalancerHeldUpForNineSecondsIsADuplicate(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := tiny.Start(t, tiny.Options{})
	expect(t, c.Dispatchers[1], inferPath, body("a", 0), 200, scores)
	time.Sleep(9 * time.Second)
	expect(t, c.Dispatchers[0], inferPath, body("a", 0), 409, "duplicate")
}

// lateFinish holds up the last message of a TLS handshake.
type lateFinish struct {
	net.Conn
	writes int
}

func (c *lateFinish) Write(b []byte) (int, error) {
	c.writes++
	if c.writes == 2 {
		time.Sleep(9 * time.Second)
	}
	return c.Conn.Write(b)
}

// heldCopy has an ID answered directly while a copy of it waits. Its unlock is called once the registrars have forgotten the ID.
func heldCopy(t *testing.T, held, direct asker, lock func() (unlock func())) {
	id := t.Name()[max(len(t.Name())-100, 0):]
	if !held("1" + id) {
		t.Fatal("no response before the wait")
	}
	time.Sleep(100 * time.Millisecond)
	if !direct(id) {
		t.Fatal("the first attempt got no response")
	}
	unlock := lock()
	second := make(chan bool, 1)
	go func() { second <- held(id) }()
	time.Sleep(70 * time.Second)
	unlock()
	if <-second {
		t.Error("the copy got a second response")
	}
}

func (p *partition) cut() (heal func()) {
	p.Lock()
	return p.Unlock
}

// This is the whole of the rule for copies that are held up, at the limits that a gateway really has.
func TestNoCopyGetsASecondResponseAndNoCallerThatStandsStillGetsAnError(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := tiny.Start(t, tiny.Options{})
	secure, creds := withTLS(t, 0)
	d, other := c.Dispatchers[0], c.Dispatchers[1]
	cases := map[string]func(*testing.T){
		"REST by HTTP/2 in a TCP proxy": func(t *testing.T) {
			p := new(partition)
			held, _ := restByHTTP2(t, p.before(t, secure.Dispatchers[0].HTTP), creds)
			direct, _ := restByHTTP2(t, secure.Dispatchers[1].HTTP, creds)
			heldCopy(t, held, direct, p.cut)
		},
		"with the end of a TLS handshake": func(t *testing.T) {
			direct, _ := restByHTTP2(t, secure.Dispatchers[1].HTTP, creds)
			conn := tls.Client(&lateFinish{Conn: dial(t, secure.Dispatchers[0].HTTP)}, creds.ClientTLS(node.Dispatcher))
			if !direct("handshake") || byHTTP1(conn, "Authorization: Bearer "+creds.Token()+"\r\n")("handshake") {
				t.Error("the first attempt should get the one response")
			}
		},
		"undated, in a balancer for 50 s": func(t *testing.T) {
			expect(t, other, inferPath, body("undated", 0), 200, scores)
			time.Sleep(55 * time.Second) // it was sent at the end of the ID window
			if byHTTP1(dial(t, d.HTTP), "")("undated") {
				t.Error("the copy got a second response")
			}
		},
		"dated, in a balancer": func(t *testing.T) {
			request := dated(body("dated", 0), time.Now())
			expect(t, other, inferPath, request, 200, scores)
			time.Sleep(70 * time.Second)
			expect(t, d, inferPath, request, 503, "its date")
		},
		"a long-lived channel": func(t *testing.T) {
			service := dialGRPC(t, d, insecure.NewCredentials())
			for i := range 70 {
				if _, err := service.ModelInfer(t.Context(), message(fmt.Sprint("lives", i))); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Second)
			}
		},
	}
	for name, connect := range stockClients {
		cases[name+" in a TCP proxy"] = func(t *testing.T) {
			p := new(partition)
			heldCopy(t, connect(t, p.relay(t, d)), connect(t, other), p.cut)
		}
		cases[name+" before a paused gateway"] = func(t *testing.T) {
			own := tiny.Start(t, tiny.Options{}).Dispatchers
			heldCopy(t, connect(t, own[0]), connect(t, own[1]), own[0].Gateway.FreezeFronts)
		}
		cases[name+" stands still"] = func(t *testing.T) {
			ask := connect(t, d)
			for i, still := range []time.Duration{0, 38 * time.Second, 32 * time.Second} {
				time.Sleep(still)
				if !ask(fmt.Sprint(name, " stands still ", i)) {
					t.Fatalf("no response after %v", still)
				}
			}
		}
	}
	atOnce(t, cases)
}
