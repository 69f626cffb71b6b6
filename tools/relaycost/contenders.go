package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/tools/internal/haproxy"
)

const (
	serverPort = 9000 + iota
	modelPort
	haproxyPort
	relayPort
	controllerPort
	nativePort
	restPort
	grpcPort
	proxyPort
	registrarPort // the first of three
)

// contender is what is measured, with what stands behind it.
type contender struct {
	name     string
	protocol string
	addr     string
	measured *process
	behind   group
	// hasMachines says that a query waits for a machine's time too.
	hasMachines     bool
	ignoresFeatures bool
}

// startPeers returns the peers that were asked for, and all of their processes.
func (r *rig) startPeers() (peers []contender, all group, err error) {
	self, err := os.Executable()
	relay := haproxy.Config{Threads: r.Cores, MaxConns: 1000, Bind: r.addr(haproxyPort), PEM: r.pem, Servers: []string{r.addr(serverPort)}}
	config := relay.Text()
	if err := cmp.Or(err, os.WriteFile(r.path("haproxy.cfg"), config, 0o600)); err != nil {
		return nil, nil, err
	}
	all = group{r.start("server", r.otherCores, r.Server, "-listen", r.addr(serverPort), "-pem", r.pem)}
	for _, name := range r.Peers {
		peer := contender{name: name, protocol: "grpc", behind: all[:1:1]}
		switch name {
		case "haproxy":
			peer.addr = r.addr(haproxyPort)
			peer.measured = r.start(name, r.measuredCores, "env", haproxy.KeepHeap, "haproxy", "-db", "-f", r.path("haproxy.cfg"))
		case "relay":
			peer.addr = r.addr(relayPort)
			peer.measured = r.start(name, r.measuredCores, self, relayCommand, peer.addr, r.addr(serverPort), r.pem)
		default:
			continue
		}
		peers, all = append(peers, peer), append(all, peer.measured)
	}
	return peers, all, nil
}

// pool describes the machines behind a dispatcher.
type pool struct {
	features, machines, slots int
	real                      bool
	// callTime is the least that a call takes. Each product adds 0.02 µs in the catalog.
	callTime time.Duration
}

const catalogFile = `name: relaycost
features: %d
types: [{name: big, usd_per_hour: 1, slots: %d, curve: [[1, %.2f], [10000, %.2f]]}]
`

const settingsFile = `name: relaycost
catalog: catalog.yaml
budget_usd_per_hour: 1000
dispatchers: 1
pool: {big: %d}
classes: [{name: ranking, share: 1, deadline: %v, sizes: [[%d, 1]]}]
`

// cluster is one dispatcher, and the roles that it needs.
type cluster struct {
	*rig
	dispatcher *process
	proxy      *process // nil unless it is measured
	others     group
	simulated  bool
}

func proxyAddr() string { return fmt.Sprint("127.0.0.1:", proxyPort) }
func modelAddr() string { return fmt.Sprint("127.0.0.1:", modelPort) }

func (r *rig) startCluster(p pool) (*cluster, error) {
	ms := p.callTime.Seconds() * 1000
	err := cmp.Or(
		os.RemoveAll(r.path("controller")), os.RemoveAll(r.path("registrars")),
		os.WriteFile(r.path("catalog.yaml"), fmt.Appendf(nil, catalogFile, p.features, p.slots, ms, ms+0.2), 0o600),
		os.WriteFile(r.path("settings.yaml"), fmt.Appendf(nil, settingsFile, p.machines, deadline, r.Products), 0o600))
	if err != nil {
		return nil, err
	}
	c := &cluster{rig: r, simulated: !p.real}
	controller := []string{
		"--controllers", r.addr(controllerPort), "--index=0", "--new-cluster", "--dir", r.path("controller"), "--settings", r.path("settings.yaml"),
	}
	for i := range 3 {
		c.startRole("registrar", "--fresh", "--listen", r.addr(registrarPort+i), "--dir", r.path(fmt.Sprint("registrars/", i)))
		controller = append(controller, "--registrars", r.addr(registrarPort+i))
	}
	c.startRole("controller", controller...)
	c.dispatcher = r.start("dispatcher", r.measuredCores, r.Bin, "dispatcher", "--controllers", r.addr(controllerPort), "--listen", r.addr(nativePort),
		"--http", r.addr(restPort), "--grpc", r.addr(grpcPort), "--not-ready-for=0s", "--cpu-profile="+r.Profile, fmt.Sprint("--name=features-", p.features))
	if slices.Contains(r.Protocol, "proxy") {
		c.proxy = r.start("proxy", r.measuredCores, r.Bin, "proxy", "--dispatchers", r.addr(nativePort), "--http=", "--grpc", proxyAddr())
		c.others = append(c.others, c.proxy)
	}
	backend := "--simulate"
	if p.real {
		backend = "--model=grpc://" + modelAddr() + "/v2/models/bare?per_row=*"
		c.others = append(c.others, r.start("model", r.otherCores, r.Server, "-listen", modelAddr(), "-features", strconv.Itoa(p.features), "-delay", p.callTime.String()))
	}
	for seat := range p.machines {
		c.startRole("worker", backend, "--catalog", r.path("catalog.yaml"), "--seat", strconv.Itoa(seat), "--dispatchers", r.addr(nativePort))
	}
	return c, nil
}

func (c *cluster) startRole(role string, flags ...string) {
	c.others = append(c.others, c.start(role, c.otherCores, append([]string{c.Bin, role}, flags...)...))
}

// contenders returns the dispatcher once for each protocol that was asked for.
func (c *cluster) contenders() (all []contender) {
	ports := map[string]int{"grpc": grpcPort, "stream": grpcPort, "rest": restPort, "go": nativePort}
	for _, protocol := range c.Protocol {
		next := contender{
			name: "larkspur " + protocol, protocol: protocol, addr: c.addr(ports[protocol]), measured: c.dispatcher, behind: c.others,
			hasMachines: true, ignoresFeatures: c.IgnoresFeatures && c.simulated,
		}
		if protocol == "proxy" {
			next.addr, next.measured = proxyAddr(), c.proxy
		}
		all = append(all, next)
	}
	return all
}

func (c *cluster) stop() {
	if c.Profile != "" { // only a graceful stop writes one
		c.dispatcher.Signal(unix.SIGTERM)
		c.dispatcher.End(time.Now().Add(startPatience))
	}
	append(group{c.dispatcher}, c.others...).kill()
}
