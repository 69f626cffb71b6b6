package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/internal/base/telemetry"
	"larkspur/lab/host"
	"larkspur/lab/misses"
	"larkspur/lab/play"
)

// A scrape costs the leader's loop a whole status, so it is made no more often than a monitoring system would make it.
const scrapeEvery, scrapePatience = 5 * time.Second, 2 * time.Second

// leaderAccount is what the dispatchers told the leader during one run by stock callers, which get no timings themselves.
// What a leader heard after its last scrape is lost if it dies.
type leaderAccount struct {
	hops    misses.Seconds
	causes  telemetry.Causes
	since   time.Duration // the run's time of the last scrape that worked
	failure error         // of the latest scrape
}

// followHops scrapes the leader's metrics through a run, and returns a done that adds their hops to the generators' parts.
func (c *cluster) followHops(o play.Offer, done func([]play.Part, error)) func([]play.Part, error) {
	a := &leaderAccount{causes: telemetry.Causes{}}
	c.accounts[o.Zero] = a
	for at := scrapeEvery; at < o.Run.End(); at += scrapeEvery {
		c.env.NewTimer(func() { c.scrape(a, at, func() {}) }).Set(o.Zero + at)
	}
	return func(parts []play.Part, err error) {
		if err != nil {
			done(parts, err)
			return
		}
		c.scrape(a, o.Run.End(), func() {
			parts[0].Misses.Add(a.hops)
			done(parts, nil)
		})
	}
}

// scrape adds what the leader has heard since its last scrape. At is the run's time.
func (c *cluster) scrape(a *leaderAccount, at time.Duration, done func()) {
	leader := c.members[c.player.Leader()]
	if leader == nil {
		a.failure = errNoLeader
		done()
		return
	}
	var reading *misses.Reading
	var err error
	addr := leader.Addrs[1]
	c.env.Go(func() { reading, err = readMetrics(c.ctx, addr, c.opts.Credentials) }, func() {
		defer done()
		a.failure = err
		if err != nil || at < a.since {
			return // or a later scrape has overtaken it
		}
		added := reading.Since(leader.scraped)
		a.hops.AddHops(a.since, &added.Hops)
		leader.scraped, a.since = reading, at
		for cause, n := range added.Causes {
			if n > 0 {
				a.causes[cause] += n
			}
		}
	})
}

var errNoLeader = errors.New("no controller leads")

// readMetrics scrapes a controller as a monitoring system would: off loopback, with TLS and the client token.
func readMetrics(ctx context.Context, addr, credentialsDir string) (*misses.Reading, error) {
	credentials, err := auth.Load(credentialsDir, node.Client)
	if err != nil {
		return nil, err
	}
	scheme := "https"
	if name, _, _ := net.SplitHostPort(addr); host.IsLoopback(name) {
		scheme = "http"
	}
	ctx, cancel := context.WithTimeout(ctx, scrapePatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+"://"+addr+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+credentials.Token())
	response, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: credentials.ClientTLS(node.Controller)}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", addr, response.Status)
	}
	return misses.ReadMetrics(response.Body)
}

// noteDispatchersCauses says in the result why the dispatchers think that a run by stock callers missed queries.
func (c *cluster) noteDispatchersCauses(zero time.Duration) {
	a := c.accounts[zero]
	if a == nil {
		return
	}
	note := "stock clients get no timings, so the hops are the dispatchers' own, rounded up to the buckets of their metrics"
	var counts []string
	for _, cause := range a.causes.MostFirst() {
		counts = append(counts, fmt.Sprintf("%d %s", a.causes[cause], cause))
	}
	if len(counts) > 0 {
		c.notes = append(c.notes, "the dispatchers' misses, by cause: "+strings.Join(counts, ", "))
	}
	if a.failure != nil {
		note += fmt.Sprintf(", and end at %v: %v", a.since, a.failure)
	}
	c.notes = append(c.notes, note)
}
