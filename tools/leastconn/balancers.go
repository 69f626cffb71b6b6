package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"larkspur/internal/control/admin"
	tuned "larkspur/tools/internal/haproxy"
)

// usualLoad is the share of the servers' limit at which the search for a peer's rate starts.
const usualLoad = 0.85

// direct is no balancer: the callers call the only server, which may have a batcher of its own.
type direct struct{ *rig }

func (direct) String() string { return "direct calls" }
func (direct) view() string   { return "" }
func (direct) stop()          {}

func (d direct) start(sizes *mix) (modelURL string, expected float64, err error) {
	return d.machines[0].url, usualLoad * d.catalog.Types[0].Limit(d.Deadline, sizes.MeanSize()) / sizes.MeanSize(), nil
}

// haproxy balances by least connections, weighted by the speeds that were profiled. With a limit on a server's open
// requests, the rest wait in one queue for all servers. Connections to the servers stay open.
type haproxy struct {
	*rig
	maxconn int
	// slowest is the least speed of the machines that it uses. A slow one may be late with every large query.
	slowest float64
	process *process
}

const haproxyConfig = `global
  maxconn 4096
  nbthread %d
  tune.bufsize 262144
defaults
  mode http
  timeout connect 5s
  timeout client 60s
  timeout server 60s
listen model
  bind %s %s
  balance leastconn
  http-reuse always
`

func (h *haproxy) String() string {
	return fmt.Sprintf("HAProxy with maxconn %d on speeds from %v", h.maxconn, h.slowest)
}

func (h *haproxy) start(sizes *mix) (modelURL string, expected float64, err error) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", 0, err
	}
	_ = free.Close()
	proto := ""
	if h.byGRPC() {
		proto = "proto h2"
	}
	config := fmt.Sprintf(haproxyConfig, len(h.balancerCores), free.Addr(), proto)
	rates := make([]float64, len(h.machines))
	for i, m := range h.machines {
		if t := h.catalog.Type(m.typeName); h.Speeds[i] >= h.slowest {
			rates[i] = float64(t.Slots) / sizes.meanTime(t).Seconds()
		}
		expected += usualLoad * rates[i]
	}
	var server *url.URL
	for i, m := range h.machines {
		server, err = url.Parse(m.url)
		if err != nil {
			return "", 0, err
		}
		config += fmt.Sprintf("  server m%d %s weight %.0f maxconn %d %s\n", i, server.Host, 100*rates[i]/slices.Max(rates), h.maxconn, proto)
	}
	if err := os.WriteFile(h.path("haproxy.cfg"), []byte(config), 0o644); err != nil {
		return "", 0, err
	}
	h.process = h.rig.start("haproxy", append(on(h.balancerCores...), "env", tuned.KeepHeap, "haproxy", "-db", "-f", h.path("haproxy.cfg"))...)
	server.Host = free.Addr().String()
	return server.String(), expected, nil
}

func (*haproxy) view() string { return "" }

func (h *haproxy) stop() { h.process.stop() }

// larkspur is a cluster with one dispatcher, as HAProxy is one process. Its controllers and registrars share the balancer's
// cores, and each worker shares its server's unless it is kept apart.
type larkspur struct {
	*rig
	up    *process
	admin *admin.Client
}

const settings = `name: leastconn
catalog: catalog.yaml
budget_usd_per_hour: 1000
dispatchers: 1
protocol: %s
pool: %s
classes: [{name: ranking, share: 1, deadline: %v, sizes: %s}]
`

func (*larkspur) String() string { return "larkspur" }

func (l *larkspur) start(sizes *mix) (modelURL string, rated float64, err error) {
	pool, path := map[string]int{}, l.path("settings.yaml")
	for _, m := range l.machines {
		pool[m.typeName]++
	}
	counts, _ := json.Marshal(pool) // it holds only strings and integers
	protocol := "rest-binary"
	if l.byGRPC() {
		protocol = "grpc"
	}
	if err := os.WriteFile(path, fmt.Appendf(nil, settings, protocol, counts, l.Deadline, sizes.yaml), 0o644); err != nil {
		return "", 0, err
	}
	var plan struct {
		RatedQPS float64 `json:"rated_qps"`
	}
	text, err := l.rig.start("plan", l.Bin, "plan", path, "--json").output()
	err = cmp.Or(err, json.Unmarshal([]byte(text), &plan))
	if err != nil {
		return "", 0, err
	}
	l.up = l.rig.start("up", append(on(l.balancerCores...), l.Bin, "up", path, "--no-cloud", "--json", "--dir", l.path("up"))...)
	var cluster admin.Target
	text, err = l.up.firstLine()
	err = cmp.Or(err, json.Unmarshal([]byte(text), &cluster))
	if err != nil {
		return "", 0, err
	}
	l.admin = admin.NewClient(cluster)
	for seat, m := range l.machines {
		m.worker = l.rig.start("worker", slices.Concat(m.prefix, []string{
			l.Bin, "worker", "--model", m.url, "--catalog", l.path("catalog.yaml"), "--type", m.typeName, "--seat", fmt.Sprint(seat),
			"--dispatchers", cluster.Dispatchers[0].Addr, "--credentials", cluster.Credentials,
		})...)
	}
	if err := l.awaitMachines(); err != nil {
		return "", 0, err
	}
	first, origin := l.machines[0].url, "http://"+cluster.Dispatchers[0].HTTP
	if l.byGRPC() {
		origin = "grpc://" + cluster.Dispatchers[0].GRPC
	}
	return origin + first[strings.LastIndex(first, "/v2/models/"):], plan.RatedQPS, nil
}

// awaitMachines waits until every worker has joined, as HAProxy has all its servers from the start.
func (l *larkspur) awaitMachines() error {
	for giveUp := time.Now().Add(startPatience); time.Now().Before(giveUp); time.Sleep(settle / 20) {
		serving := 0
		if status, err := l.admin.Status(context.Background()); err == nil {
			for _, t := range status.Types {
				serving += t.Serving
			}
		}
		if serving == len(l.machines) {
			return nil
		}
	}
	return fmt.Errorf("not every worker has joined after %v: see worker.log", startPatience)
}

// view shows how far the machines have drifted from their profiles.
func (l *larkspur) view() string {
	status, err := l.admin.Status(context.Background())
	if err != nil {
		return "; " + err.Error()
	}
	var speeds []float64
	for _, t := range status.Types {
		speeds = append(speeds, t.Speed)
	}
	return fmt.Sprintf("; rated %.0f now, at %.2f of the profiles' speeds", status.RatedQPS, speeds)
}

func (l *larkspur) stop() {
	for _, m := range l.machines {
		m.worker.stop()
		m.worker = nil
	}
	l.up.stop()
}
