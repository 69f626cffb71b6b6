package kubernetes

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"time"

	core "k8s.io/api/core/v1"

	"larkspur/lab/calm"
	"larkspur/test/kubernetes/standin"
)

// These are the chart's default workload.
const (
	deadline         = 500 * time.Millisecond
	productsPerQuery = 100
)

// patientDeadline is one that a starved host meets too.
const patientDeadline = 20 * time.Second

// A stall explains a miss if it took the slack out of one deadline, during the query or in the time that the nodes get to be over a fault.
const slack, aftermath = deadline / 10, 3 * time.Second

// ofTime matches the errors that a stall can cause: a refusal, a time-out, or a Service with no ready dispatcher.
var ofTime = regexp.MustCompile("^(429|503|504) |deadline exceeded|connection re|EOF")

// kinds is how many different queries a caller has.
const kinds = 20

var queryID = regexp.MustCompile(`[A-Z2-7]{26}`)

type tensor struct {
	Name     string    `json:"name"`
	Datatype string    `json:"datatype"`
	Shape    []int     `json:"shape"`
	Data     []float64 `json:"data"`
}

// caller is a stock client of the Service. It keeps the credentials that it was made with, and never sends a query again.
type caller struct {
	*user
	client     http.Client
	trust      *tls.Config
	url, token string
	// withShopper is for the simulated model, which takes one.
	withShopper bool
	want        [kinds][]float64
}

func (u *user) newCaller(withShopper bool) *caller {
	c := &caller{user: u, withShopper: withShopper, token: string(u.secret("larkspur-client")["client.token"])}
	c.trust = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "larkspur." + u.namespace + ".svc"}
	c.trust.RootCAs.AppendCertsFromPEM(u.secret("larkspur-client")["ca.crt"])
	c.client.Transport = &http.Transport{TLSClientConfig: c.trust, MaxIdleConnsPerHost: 100}
	service := must(standin.Get[core.Service](cluster.API, standin.Services, u.namespace, "larkspur"))
	c.url = "https://" + service.Spec.ClusterIP + ":8000/v2/models/ranker/infer"
	for kind := range kinds {
		u.await("a first answer", func() (err error) {
			c.want[kind], err = c.ask(kind, patientDeadline)
			return err
		})
	}
	return c
}

func productsOf(kind int) (products []float64) {
	for i := range productsPerQuery {
		products = append(products, float64(kind*1000+i))
	}
	return products
}

// ask sends a query with a new ID, and returns its scores if they come in time.
func (c *caller) ask(kind int, limit time.Duration) ([]float64, error) {
	inputs := []tensor{{"products", "UINT64", []int{productsPerQuery}, productsOf(kind)}}
	if c.withShopper {
		inputs = append(inputs, tensor{"shopper", "UINT64", []int{1}, []float64{float64(kind)}})
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	body := must(json.Marshal(map[string]any{"id": rand.Text(), "inputs": inputs, "parameters": map[string]any{"timeout": limit.Microseconds()}}))
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	var answer struct{ Outputs []tensor }
	if json.Unmarshal(text, &answer) != nil || len(answer.Outputs) != 1 || len(answer.Outputs[0].Data) != productsPerQuery {
		return nil, fmt.Errorf("%s: %.200s", response.Status, text)
	}
	return answer.Outputs[0].Data, nil
}

// keepsAnswering sends queries at a steady rate while something is done. No answer may be wrong, and in every 10 s,
// 99% must be in time or have met a stall. Afterwards it must be answered, however much the host stalls.
func (c *caller) keepsAnswering(what string, qps float64, do func()) {
	c.Helper()
	var (
		mu     sync.Mutex
		sent   int
		missed []int // the queries' numbers
		spared int   // misses that met a stall
		causes = map[string]int{}
		open   sync.WaitGroup
	)
	calm.Begin()
	began := time.Now()
	send := func(number int) {
		kind, at := number%kinds, time.Now()
		scores, err := c.ask(kind, deadline)
		stalled := err != nil && ofTime.MatchString(err.Error()) && calm.Between(at.Add(-aftermath), time.Now()).Worst(deadline) >= slack
		mu.Lock()
		defer mu.Unlock()
		if stalled {
			spared++
		} else if err != nil {
			missed = append(missed, number)
			causes[time.Now().Format(time.TimeOnly)+" "+queryID.ReplaceAllString(err.Error(), "ID")]++
		} else if !slices.Equal(scores, c.want[kind]) {
			c.Errorf("during %s, a query got the wrong scores", what)
		}
	}
	ctx, stop := context.WithCancel(c.Context())
	open.Go(func() {
		for ; ctx.Err() == nil; sent++ {
			time.Sleep(time.Until(began.Add(time.Duration(float64(sent) / qps * float64(time.Second)))))
			number := sent
			open.Go(func() { send(number) })
		}
	})
	func() {
		defer open.Wait()
		defer stop()
		do()
	}()
	c.Logf("%s took %.0f s at %.0f queries a second, and %d of %d missed %v", what, time.Since(began).Seconds(), qps, len(missed), sent, causes)
	if spared > 0 {
		calm.SetAside(c, "99% in time during "+what, fmt.Sprintf("stalls met %d of the misses", spared))
	}
	c.await("an answer after "+what, func() error {
		scores, err := c.ask(0, patientDeadline)
		if err == nil && !slices.Equal(scores, c.want[0]) {
			c.Errorf("after %s, a query got the wrong scores", what)
		}
		return err
	})
	window := min(sent, int(10*qps))
	allowed := window / 100
	slices.Sort(missed)
	for i := allowed; i < len(missed); i++ {
		if first := missed[i-allowed]; missed[i]-first < window {
			c.Errorf("from %.0f s into %s, under 99%% of the queries were in time", float64(first)/qps, what)
			return
		}
	}
}
