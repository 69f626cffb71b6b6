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
)

// haproxy balances by least connections, weighted by the speeds that were profiled. With a limit on a server's open
// requests, the rest wait in one queue for all servers. Connections to the servers stay open.
type haproxy struct {
	*rig
	maxconn int
	process *process
}

const haproxyConfig = `global
  maxconn 4096
  nbthread %d
defaults
  mode http
  timeout connect 5s
  timeout client 60s
  timeout server 60s
listen model
  bind %s
  balance leastconn
  http-reuse always
`

func (h *haproxy) String() string { return fmt.Sprintf("HAProxy with maxconn %d", h.maxconn) }

func (h *haproxy) start(products int) (modelURL string, expected float64, err error) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", 0, err
	}
	_ = free.Close()
	const usualLoad = 0.9 // of the servers' limit. It is only where the search starts.
	config := fmt.Sprintf(haproxyConfig, len(h.balancerCores), free.Addr())
	rates := make([]float64, len(h.machines))
	for i, m := range h.machines {
		rates[i] = 1 / h.catalog.Type(m.typeName).Curve.Time(products).Seconds()
		expected += usualLoad * rates[i]
	}
	var server *url.URL
	for i, m := range h.machines {
		server, err = url.Parse(m.url)
		if err != nil {
			return "", 0, err
		}
		config += fmt.Sprintf("  server m%d %s weight %.0f maxconn %d\n", i, server.Host, 100*rates[i]/slices.Max(rates), h.maxconn)
	}
	if err := os.WriteFile(h.path("haproxy.cfg"), []byte(config), 0o644); err != nil {
		return "", 0, err
	}
	h.process = h.rig.start("haproxy", append(on(h.balancerCores...), "haproxy", "-db", "-f", h.path("haproxy.cfg"))...)
	server.Host = free.Addr().String()
	return server.String(), expected, nil
}

func (*haproxy) view() string { return "" }

func (h *haproxy) stop() { h.process.stop() }

// larkspur is a cluster with one dispatcher, as HAProxy is one process. Its controllers and registrars share the balancer's
// cores, and each worker shares its server's core.
type larkspur struct {
	*rig
	up    *process
	admin *admin.Client
}

const settings = `name: leastconn
catalog: catalog.yaml
budget_usd_per_hour: 1000
dispatchers: 1
protocol: rest-binary
pool: %s
classes: [{name: ranking, share: 1, deadline: %v, sizes: [[%d, 1]]}]
`

func (*larkspur) String() string { return "larkspur" }

func (l *larkspur) start(products int) (modelURL string, rated float64, err error) {
	pool, path := map[string]int{}, l.path("settings.yaml")
	for _, m := range l.machines {
		pool[m.typeName]++
	}
	counts, _ := json.Marshal(pool) // it holds only strings and integers
	if err := os.WriteFile(path, fmt.Appendf(nil, settings, counts, l.Deadline, products), 0o644); err != nil {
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
	first := l.machines[0].url
	return "http://" + cluster.Dispatchers[0].HTTP + first[strings.LastIndex(first, "/v2/models/"):], plan.RatedQPS, nil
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
