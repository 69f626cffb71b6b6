package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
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

// haproxyConfig has the buffers, windows and frames that take a quarter of the default's CPU with wide rows.
const haproxyConfig = `global
  nbthread %d
  maxconn 1000
  tune.bufsize 262144
  tune.h2.initial-window-size 1048576
  tune.h2.max-frame-size 262000
  ssl-default-bind-ciphersuites TLS_AES_128_GCM_SHA256
  ssl-default-server-ciphersuites TLS_AES_128_GCM_SHA256
listen relay
  mode http
  timeout client 60s
  timeout server 60s
  timeout connect 10s
  http-reuse always
  bind %s %s
  server only %s %s
`

// keepHeap stops glibc from giving HAProxy's large buffers back to the kernel. Faulting them in again took over half of its CPU.
const keepHeap = "GLIBC_TUNABLES=glibc.malloc.trim_threshold=1073741824:glibc.malloc.mmap_threshold=33554432"

// startPeers returns the peers that were asked for, and all of their processes.
func (r *rig) startPeers() (peers []contender, all group, err error) {
	self, err := os.Executable()
	front, back := "proto h2", "proto h2"
	if r.TLS {
		front, back = "ssl crt "+r.pem+" alpn h2", "ssl verify none alpn h2"
	}
	config := fmt.Appendf(nil, haproxyConfig, r.Cores, r.addr(haproxyPort), front, r.addr(serverPort), back)
	if err := cmp.Or(err, os.WriteFile(r.path("haproxy.cfg"), config, 0o600)); err != nil {
		return nil, nil, err
	}
	all = group{r.start("server", r.otherCores, r.Server, "-listen", r.addr(serverPort), "-pem", r.pem)}
	for _, name := range r.Peers {
		peer := contender{name: name, protocol: "grpc", behind: all[:1:1]}
		switch name {
		case "haproxy":
			peer.addr = r.addr(haproxyPort)
			peer.measured = r.start(name, r.measuredCores, "env", keepHeap, "haproxy", "-db", "-f", r.path("haproxy.cfg"))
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
