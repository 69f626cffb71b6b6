package gateway

import (
	"bytes"
	"compress/gzip"
	"crypto/tls"
	"testing"
	"testing/synctest"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/process"
)

// noSocket is a connection that can only be closed.
type noSocket struct{ process.Incoming }

func (noSocket) Close() {}

// crowd is a listener off loopback whose connections have no sockets.
type crowd struct {
	*listener
	senders senders
}

func newCrowd(limit int) *crowd {
	return &crowd{
		listener: &listener{limit: limit, resource: grpcConns, tls: new(tls.Config), g: newGateway(Options{})},
		senders:  senders{byID: map[uint32]*sender{}},
	}
}

// inAnInstant plays a test with the clock stopped, so that no connection turns idle by itself.
func inAnInstant(t *testing.T, play func(*testing.T)) {
	synctest.Test(t, play)
}

// connect returns nil if there is no place.
func (l *crowd) connect(host uint32) *conn {
	c := &conn{socket: noSocket{}, listener: l.listener, host: host, sender: l.senders.join(host)}
	if !l.add(c) {
		return nil
	}
	return c
}

func TestStrangersTakeNoTenantsShareOfConnectionsAndNoOtherHostsPlace(t *testing.T) {
	inAnInstant(t, func(t *testing.T) {
		g, _, _ := withTenants()
		weightless, l := g.tenants.all[0], newCrowd(1024)
		discovery := l.connect(1)
		for range 3 * l.limit {
			l.connect(2)
		}
		for i := range 300 {
			if c := l.connect(3); c == nil || c.bind(weightless) != nil {
				t.Fatalf("a tenant's connection %d is refused", i)
			}
			l.connect(2)
		}
		if !l.conns.Has(discovery) {
			t.Error("another host's only connection has made way")
		}
	})
}

func TestBusyConnectionsLeavePlacesForAnotherHostAndForProbes(t *testing.T) {
	inAnInstant(t, func(t *testing.T) {
		g, web, _ := withTenants()
		for _, owner := range []*tenant{&g.tenants.groups[0], web} {
			l := newCrowd(256)
			hold := func(host uint32) bool {
				c := l.connect(host)
				if c == nil || c.bind(owner) != nil {
					return false
				}
				c.open.Add(1)
				return true
			}
			for range 2 * l.limit {
				hold(1)
			}
			if !hold(2) {
				t.Errorf("tenant %q: another host is refused", owner.Name)
			}
			for host := range uint32(2 * l.limit) {
				hold(3 + host)
			}
			if l.connect(0) == nil {
				t.Errorf("tenant %q: a probe finds no place", owner.Name)
			}
		}
	})
}

func TestATenantsConnectionsToOnePortDoNotCountAtTheOther(t *testing.T) {
	inAnInstant(t, func(t *testing.T) {
		_, web, partner := withTenants()
		rest, grpc := newCrowd(1024), newCrowd(1024)
		rest.resource = restConns
		for host := range uint32(1024) {
			_ = grpc.connect(host).bind([]*tenant{web, {Tenant: config.Tenant{Name: "other"}}}[host%2])
		}
		for host := range uint32(300) {
			_ = rest.connect(host).bind(partner)
		}
		if f := grpc.connect(5000).bind(partner); f != nil {
			t.Error(f)
		}
	})
}

func TestOthersCallsKeepNoTenantsStreamOut(t *testing.T) {
	for _, theirs := range []int64{0, windowBytes} {
		g, web, partner := withTenants()
		open := func(owner *tenant, window int64) bool {
			c := &call{conn: &conn{front: &front{g: g}, sender: new(sender)}}
			return c.chargeTo(owner, callBytes) && (window == 0 || c.grow(window) == nil)
		}
		for range MaxCallBytes / callBytes {
			open(g.tenants.all[0], theirs)
			open(partner, theirs)
		}
		if !open(web, windowBytes) {
			t.Errorf("beside calls with windows of %d bytes, the stream is refused", theirs)
		}
	}
}

func TestABodyIsDecodedWithoutWaitingForAnotherTenantsQueueOrForAFarLargerBody(t *testing.T) {
	for bulkBytes, most := range map[int]time.Duration{200 << 10: time.Second, 20 << 20: 0} {
		synctest.Test(t, func(t *testing.T) {
			g, web, _ := withTenants()
			g.decoders.free = 1
			began := time.Now()
			for range 64 {
				go g.decoders.run(g.tenants.all[0], bulkBytes, began.Add(time.Hour), func() { time.Sleep(time.Second) })
				synctest.Wait()
			}
			g.decoders.run(web, 200<<10, began.Add(time.Hour), func() {})
			if waited := time.Since(began); waited > most {
				t.Errorf("behind bodies of %d bytes that take a second each, it has waited for %v", bulkBytes, waited)
			}
			time.Sleep(time.Hour)
			g.decoders.mu.Lock()
			defer g.decoders.mu.Unlock()
			if g.decoders.free != 1 || g.decoders.open != 0 {
				t.Errorf("%d places are free, and %d turns are open", g.decoders.free, g.decoders.open)
			}
		})
	}
}

// idleFront returns a front that isn't running.
func idleFront(t *testing.T, g *Gateway) *front {
	g.state.Store(&State{Deadline: usualDeadline})
	if err := g.newFronts(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(g.Close)
	return g.fronts[0]
}

// rejecting is a caller whose every body takes a while to be found invalid.
type rejecting struct {
	caller
	decoded int
}

func (*rejecting) text(body []byte) int { return len(body) }
func (*rejecting) answer(j *Job)        { j.Left() }
func (r *rejecting) decode(*Job, []byte) *failure {
	r.decoded++
	time.Sleep(time.Millisecond)
	return invalid.because("a typo")
}

func jobOf(c *conn, by caller, body []byte) *Job {
	j := (&call{conn: c, identity: identity{tenant: c.owner}}).newJob(by, int64(len(body)))
	j.request.failure = j.request.meter.add(body)
	return j
}

func TestDecodingAQueryThatFailsCountsForItsTenantAlone(t *testing.T) {
	g, web, partner := withTenants()
	f, by, body := idleFront(t, g), new(rejecting), make([]byte, 120<<10)
	connect := func(owner *tenant) *conn {
		c := &conn{front: f, listener: new(listener), sender: new(sender), owner: owner}
		c.known.Store(true)
		return c
	}
	flooder := connect(partner)
	for range 3 {
		f.take(jobOf(flooder, by, body), "", 0)
	}
	if !flooder.isWasteful() {
		t.Error("its work has not been counted")
	}
	flooder.spend(time.Hour)
	f.take(jobOf(flooder, by, body), "", 0)
	if by.decoded != 3 || !flooder.Defers() || !connect(partner).Defers() || connect(web).Defers() {
		t.Errorf("%d of 4 were decoded, or the wrong connections are left unread", by.decoded)
	}
}

func TestAllOverheadTogetherGetsAQuarterOfAFront(t *testing.T) {
	for _, hosts := range []uint32{1, 50} {
		var o overheads
		var spent time.Duration
		for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
			for host := range hosts {
				if s := (spender{host: host}); o.usedUntil[s]-now <= overheadAhead {
					o.charge(s, time.Millisecond, now)
					spent += time.Millisecond
				}
			}
		}
		if spent < 2*time.Second || spent > 3200*time.Millisecond {
			t.Errorf("%d hosts have had %v of 10 s", hosts, spent)
		}
	}
}

func TestAFrontInflatesNoBodyThatMayTakeLong(t *testing.T) {
	g, web, _ := withTenants()
	f := idleFront(t, g)
	var padded bytes.Buffer
	w := gzip.NewWriter(&padded)
	for padded.Len() < 120<<10 {
		_ = w.Flush() // an empty block
	}
	_, _ = w.Write([]byte("{}"))
	_ = w.Close()
	j := jobOf(&conn{front: f, sender: new(sender), owner: web}, new(rejecting), padded.Bytes())
	if _, light := f.lightBody(j, "gzip"); light || len(startOf(padded.Bytes(), "gzip")) > 0 {
		t.Error("it has read all of the padding")
	}
}

// patientText is a caller whose every body is a patient query, and takes a millisecond or more to decode.
type patientText struct{ rejecting }

func (*patientText) decode(j *Job, _ []byte) *failure {
	time.Sleep(time.Millisecond)
	j.Query.Deadline = time.Minute
	return nil
}

func TestPatientQueriesTakeOnlyATurnsWorkOfAFrontInATurn(t *testing.T) {
	g, web, partner := withTenants()
	f, body := idleFront(t, g), make([]byte, 120<<10)
	isLight := func(owner *tenant) bool {
		c := &conn{front: f, listener: new(listener), sender: new(sender), owner: owner}
		return f.decodeHere(jobOf(c, new(patientText), body), "", time.Now())
	}
	for range 10 {
		isLight(partner)
	}
	if isLight(partner) || !isLight(web) {
		t.Error("only the tenant that has had its turn should go to the decoders")
	}
}

// OpenInquiries counts those that wait or are being answered.
func (g *Gateway) OpenInquiries() int64 { return g.inquiries.count.Load() }

// OnExplain has each search of the traces call that first.
func (g *Gateway) OnExplain(first func()) {
	changed := make(chan struct{})
	g.env.Post(func() {
		defer close(changed)
		search := g.hooks.Explain
		g.hooks.Explain = func(key uint64) []config.Explanation {
			first()
			return search(key)
		}
	})
	<-changed
	g.onFronts(func(*front) {}) // they read the hook too, and a request's arrival orders nothing for the race detector
}

// HoldInquiries takes their one place.
func (g *Gateway) HoldInquiries() (release func()) {
	g.inquiries.take(new(turn), time.Now().Add(time.Hour))
	return g.inquiries.give
}

// Served counts the connections, and returns once the calls of any others are done.
func (g *Gateway) Served() int64 {
	n := g.served.Load()
	for range 2 {
		g.onFronts(func(*front) {})
	}
	return n
}

func TestIdleConnectionsKeepNoNewCallerOut(t *testing.T) {
	inAnInstant(t, func(t *testing.T) {
		for _, tenants := range [][2]int{{-1, -1}, {1, 1}, {1, 0}} {
			g, _, _ := withTenants()
			owners, l := append([]*tenant{&g.tenants.groups[0]}, g.tenants.all...), newCrowd(256)
			for host := range uint32(525) {
				c := l.connect(host)
				if c == nil || c.bind(owners[1+tenants[host/500]]) != nil {
					t.Fatalf("tenants %v: host %d is refused", tenants, host)
				}
				c.used.Add(-int64(2 * minIdle))
			}
		}
	})
}

func TestManyStrangersMakeNoTenantsOverheadDearer(t *testing.T) {
	g, web, _ := withTenants()
	f := idleFront(t, g)
	for host := range uint32(1000) {
		(&conn{front: f, host: host}).spend(time.Minute)
	}
	time.Sleep(reviewEvery)
	c := &conn{front: f, owner: web}
	c.spend(time.Millisecond)
	if ahead := c.ahead(); ahead > overheadDivisor*time.Millisecond {
		t.Errorf("a millisecond has used its part for %v", ahead)
	}
}

// Overspend has a tenant use up its part of the overhead for hours.
func (g *Gateway) Overspend(name string) {
	for _, t := range *g.tenants.byHash.Load() {
		if t != nil && t.Name == name {
			g.onFronts(func(f *front) { f.overheads.charge(spender{tenant: t}, time.Hour, f.loop.Now()) })
		}
	}
}

func TestATenantsIdleConnectionsWaitForItsOverhead(t *testing.T) {
	for waited, want := range map[bool]int{false: 0, true: maxBetween} {
		g, web, _ := withTenants()
		f, read := idleFront(t, g), 0
		f.overheads.charge(spender{tenant: web}, time.Hour, f.loop.Now())
		for range 1000 {
			c := &conn{front: f, owner: web, http1: true}
			c.known.Store(true)
			last := &restCall{call: &call{conn: c}}
			if waited {
				last.delayed = f.loop.NewTimer(func() {})
			}
			last.Done()
			if !c.rests() {
				read++
			}
		}
		if read != want {
			t.Errorf("%d are read; their last answers had waited: %v", read, waited)
		}
	}
}
