package gateway_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/credentials/insecure"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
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

// asker sends an ID on its one connection.
type asker = func(id string) reply

func byHTTP1(conn net.Conn, headers string) asker {
	ask, _ := untilClosed(conn, headers)
	return ask
}

// reconnecting opens another connection only when an answer has told it to, as every HTTP/1.1 client does.
func reconnecting(t *testing.T, d tiny.Dispatcher) asker {
	ask, closed := untilClosed(dial(t, d.HTTP), "")
	return func(id string) reply {
		if *closed {
			ask, closed = untilClosed(dial(t, d.HTTP), "")
		}
		return ask(id)
	}
}

// untilClosed also tells whether the latest answer has ended the connection.
func untilClosed(conn net.Conn, headers string) (_ asker, closed *bool) {
	answers, closed := bufio.NewReader(conn), new(bool)
	return func(id string) reply {
		_, _ = io.WriteString(conn, strings.Replace(post(body(id, 0)), "Host:", headers+"Host:", 1))
		got, ended := readHTTP1(answers)
		*closed = ended
		return got
	}, closed
}

func readHTTP1(answers *bufio.Reader) (got reply, closes bool) {
	r, err := http.ReadResponse(answers, nil)
	if err != nil {
		return gotNoResponse, false
	}
	defer r.Body.Close()
	_, _ = io.Copy(io.Discard, r.Body)
	return replyByStatus(r.StatusCode), r.Close
}

// stockClients each open a connection without TLS.
var stockClients = map[string]func(*testing.T, tiny.Dispatcher) asker{
	"HTTP/1.1": reconnecting,
	"gRPC":     grpcClients["gRPC"],
	"stream":   grpcClients["stream"],
	"a client that reads only after it has written": func(t *testing.T, d tiny.Dispatcher) asker {
		ask, _ := cCore(t, d.GRPC)
		return ask
	},
	"a client that reads only before it writes": func(t *testing.T, d tiny.Dispatcher) asker { return lazyClient(dial(t, d.GRPC)) },
}

// relay returns the dispatcher as it is reached through a TCP proxy.
func (p *partition) relay(t *testing.T, d tiny.Dispatcher) tiny.Dispatcher {
	d.HTTP, d.GRPC = p.before(t, d.HTTP), p.before(t, d.GRPC)
	return d
}

// The proxy's host acknowledges every packet, so TCP shows nothing. To the gateway, any partition is this case or an easier one.
func TestARequestIsAsOldAsItsWaitInATCPProxy(t *testing.T) {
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
				if ask("held") != gotPrediction {
					t.Error("it got no response, though the registrars remember that far back")
				}
				backend.expectAge(t, heldFor)
			}
		}
	}
	eachInVirtualTime(t, cases)
}

func TestARequestIsAsOldAsItsWaitForAPausedGateway(t *testing.T) {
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
	eachInVirtualTime(t, cases)
}

// It may have waited in a balancer, where no connection of ours can see it.
func TestAnUndatedRequestIsNeverTakenForANewOne(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		backend, d := beforeAPadder(t, 4)
		byHTTP1(dial(t, d.HTTP), "")("a")
		backend.expectAge(t, 3*time.Second)
	})
}

// grpc-js answers no ping while its event loop is busy, and then writes its request before it reads.
func TestAClientThatHasStoodStillIsServed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		ask, read := cCore(t, start(t, tiny.Options{}).Dispatchers[0].GRPC)
		ask("first")
		read(1000, 500*time.Millisecond)
		time.Sleep(2200 * time.Millisecond)
		for i := range 10 {
			if ask(fmt.Sprint(i)) != gotPrediction {
				t.Fatalf("query %d got no prediction", i)
			}
		}
	})
}

// A balancer that speaks HTTP opens a connection of its own once it wakes, so the request looks new in every way.
func TestACopyThatABalancerHeldUpForNineSecondsIsADuplicate(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{})
		expect(t, c.Dispatchers[1], inferPath, body("a", 0), 200, scores)
		time.Sleep(9 * time.Second)
		expect(t, c.Dispatchers[0], inferPath, body("a", 0), 409, "duplicate")
	})
}

// lateFinish holds up the last message of a TLS handshake.
type lateFinish struct {
	net.Conn
	writes int
	wait   func()
}

func (c *lateFinish) Write(b []byte) (int, error) {
	c.writes++
	if c.writes == 2 {
		c.wait()
	}
	return c.Conn.Write(b)
}

// A handshake may take only 10 s. So the registrars restart, and are back in time to serve a request that passes for new.
func TestACopyThatWaitsWithTheEndOfATLSHandshakeGetsNoSecondResponse(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c, creds := withTLS(t, 0)
		direct := func(id string) reply { return resending(t, c.Dispatchers[1].HTTP, creds)(id) }
		if got := direct("a"); got != gotPrediction {
			t.Fatalf("the first attempt got %s", got)
		}
		c.RestartRegistrars()
		addr, config, token := c.Dispatchers[0].HTTP, creds.ClientTLS(node.Dispatcher), "Authorization: Bearer "+creds.Token()+"\r\n"
		began := time.Now()
		late := &lateFinish{Conn: dial(t, addr), wait: func() {
			tiny.Eventually(t, "a new request is served", func() bool {
				time.Sleep(100 * time.Millisecond)
				return byHTTP1(tls.Client(dial(t, addr), config), token)(time.Now().String()) == gotPrediction
			})
		}}
		expectRefusedForItsAge(t, "a", byHTTP1(tls.Client(late, config), token)("a"), direct)
		if took := time.Since(began); took >= gateway.TransferTimeout {
			t.Errorf("the case shows nothing, since the handshake took %v", took)
		}
	})
}

// untilWhole is a wait after which registrars that have lost their memory vouch for any request that is under a minute old.
const untilWhole = registrar.Recent + 2*time.Second

// byGoClient sends by the router that the Go client is built on, since the client itself can't run in virtual time.
func byGoClient(t *testing.T, d tiny.Dispatcher) asker {
	var router *route.Router
	outcomes := make(chan wire.Outcome, 1)
	n := tiny.StartNode(t, node.Client, func(loop node.Env) {
		router = route.New(loop, route.Options{Seeds: []string{d.Addr}, Done: func(r *route.Result) { outcomes <- r.Outcome }})
	})
	settled := make(chan bool, 1)
	tiny.Eventually(t, "the client has connected", func() bool {
		n.Post(func() { settled <- router.Settled() })
		return <-settled
	})
	return func(id string) reply {
		n.Post(func() {
			q := orPanic(route.Pack(id, 0, []uint64{1}, nil, longDeadline))
			q.Due = n.Now()
			router.Send(&q)
		})
		switch outcome := <-outcomes; outcome {
		case wire.Predicted:
			return gotPrediction
		case wire.Unavailable:
			return gotNoResponse
		default:
			t.Log(outcome)
			return gotOther
		}
	}
}

// heldCopy has an ID answered directly while a copy of it waits. The registrars must have forgotten the ID by the end of the wait.
func heldCopy(t *testing.T, held, direct asker, wait time.Duration, lock func() (unlock func())) {
	id := t.Name()[max(len(t.Name())-100, 0):]
	if held("1"+id) != gotPrediction {
		t.Fatal("no response before the wait")
	}
	time.Sleep(100 * time.Millisecond)
	if direct(id) != gotPrediction {
		t.Fatal("the first attempt got no response")
	}
	unlock := lock()
	second := make(chan reply, 1)
	go func() { second <- held(id) }()
	time.Sleep(wait)
	unlock()
	expectRefusedForItsAge(t, id, <-second, direct)
}

// expectRefusedForItsAge checks that a copy got no response, though its ID is free for a new query.
func expectRefusedForItsAge(t *testing.T, id string, got reply, direct asker) {
	t.Helper()
	if got != gotNoResponse {
		t.Errorf("the copy got %s", got)
	} else if got := direct(id); got != gotPrediction {
		t.Errorf("the case shows nothing, since a new query with the ID got %s", got)
	}
}

// resending sends a request again on a new connection if the old one has broken, as curl does.
func resending(t *testing.T, addr string, creds *auth.Credentials) asker {
	ask, broken := restByHTTP2(t, addr, creds)
	return func(id string) reply {
		got := ask(id)
		if got == gotNoResponse && broken() {
			ask, broken = restByHTTP2(t, addr, creds)
			return ask(id)
		}
		return got
	}
}

// heldByHTTP2 has the registrars restart while a REST copy waits behind that fault.
func heldByHTTP2(fault func(*partition) (heal func())) func(*testing.T) {
	return func(t *testing.T) {
		c, creds := withTLS(t, 0)
		p := new(partition)
		direct := func(id string) reply { return resending(t, c.Dispatchers[1].HTTP, creds)(id) }
		heldCopy(t, resending(t, p.before(t, c.Dispatchers[0].HTTP), creds), direct, 70*time.Second, afterALoss(c, func() func() { return fault(p) }))
	}
}

// afterALoss has the registrars forget every ID just before a fault begins.
func afterALoss(c *tiny.Cluster, fault func() (end func())) func() func() {
	return func() func() {
		c.RestartRegistrars()
		return fault()
	}
}

func (p *partition) cut() (heal func()) {
	p.Lock()
	return p.Unlock
}

// This is the whole of the rule for copies that are held up, at the limits that a gateway really has.
func TestNoCopyGetsASecondResponseAndNoCallerThatStandsStillGetsAnError(t *testing.T) {
	long.Test(t)
	long.Unraced(t)
	pair := func(t *testing.T) (d, other tiny.Dispatcher) {
		c := start(t, tiny.Options{})
		return c.Dispatchers[0], c.Dispatchers[1]
	}
	cases := map[string]func(*testing.T){
		"REST by HTTP/2 in a TCP proxy": heldByHTTP2((*partition).cut),
		"REST by HTTP/2 in a partition": heldByHTTP2((*partition).losePackets),
		"undated, in a balancer for 50 s": func(t *testing.T) {
			d, other := pair(t)
			if got := byGoClient(t, other)("undated"); got != gotPrediction {
				t.Fatalf("the first attempt got %s", got)
			}
			time.Sleep(55 * time.Second) // it was sent at the end of the ID window
			if byHTTP1(dial(t, d.HTTP), "")("undated") != gotNoResponse {
				t.Error("the copy got a second response")
			}
		},
		"dated, in a balancer": func(t *testing.T) {
			d, other := pair(t)
			request := dated(body("dated", 0), time.Now())
			direct := byGoClient(t, other)
			if got := direct("dated"); got != gotPrediction {
				t.Fatalf("the first attempt got %s", got)
			}
			time.Sleep(70 * time.Second)
			expect(t, d, inferPath, request, 503, "its date")
			time.Sleep(untilWhole - 70*time.Second)
			expect(t, d, inferPath, request, 503, "its date")
		},
		"a long-lived channel": func(t *testing.T) {
			d, _ := pair(t)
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
			p, own := new(partition), start(t, tiny.Options{})
			heldCopy(t, connect(t, p.relay(t, own.Dispatchers[0])), byGoClient(t, own.Dispatchers[1]), untilWhole, afterALoss(own, p.cut))
		}
		cases[name+" before a paused gateway"] = func(t *testing.T) {
			own := start(t, tiny.Options{})
			d := own.Dispatchers[0]
			heldCopy(t, connect(t, d), byGoClient(t, own.Dispatchers[1]), untilWhole, afterALoss(own, d.Gateway.FreezeFronts))
		}
		if name != "HTTP/1.1" { // whose connection ends first
			cases[name+" stands still for two minutes"] = func(t *testing.T) {
				d, _ := pair(t)
				ask, began := connect(t, d), time.Now()
				ask(fmt.Sprint(name, " before ", began))
				time.Sleep(untilWhole)
				if got := ask(fmt.Sprint(name, " after ", began)); got != gotPrediction || time.Since(began) >= gateway.IdleTimeout {
					t.Errorf("a new ID got %s, after %v", got, time.Since(began))
				}
			}
		}
		cases[name+" stands still"] = func(t *testing.T) {
			d, _ := pair(t)
			ask := connect(t, d)
			for i, still := range []time.Duration{0, 38 * time.Second, 32 * time.Second} {
				time.Sleep(still)
				if ask(fmt.Sprint(name, " stands still ", i)) != gotPrediction {
					t.Fatalf("no prediction after %v", still)
				}
			}
		}
	}
	eachInVirtualTime(t, cases)
}
