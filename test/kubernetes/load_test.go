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

	"larkspur/test/kubernetes/standin"
)

// The queries are those of the chart's default workload, with a deadline that a slow host meets too. lab/sim plays the same events at the
// default deadline, in virtual time: see TestTheChartsWorkloadIsInTimeThroughEveryEvent.
const (
	deadline         = 20 * time.Second
	productsPerQuery = 100
)

// patientClass is a flag that declares those queries. It also shortens the plan that each founding controller makes before it listens.
var patientClass = fmt.Sprintf(`--set-json 'settings.classes=[{"name": "search", "share": 1, "deadline": %q, "sizes": [[%d, 1]]}]'`, deadline, productsPerQuery)

// mostOpen queries wait at once, so a host that is slow gets less load.
const mostOpen = 400

// A host that stalls can fail a query whatever its deadline: if too many registrars or dispatchers stall for a moment, or if it is put
// off until its last moment. It is then tried again. A majority of registrars that is down is away for over 6 s, which outlasts the tries.
const mostTries, retryAfter = 4, time.Second

var causedByAStall = regexp.MustCompile("too few registrars|its ID could not be held|no dispatcher can be reached|^504 ")

// kinds is how many different queries a caller has.
const kinds = 20

var queryID = regexp.MustCompile(`[A-Z2-7]{26}`)

type tensor struct {
	Name     string    `json:"name"`
	Datatype string    `json:"datatype"`
	Shape    []int     `json:"shape"`
	Data     []float64 `json:"data"`
}

// caller is a stock client of the Service. It keeps the credentials that it was made with.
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
			c.want[kind], err = c.ask(kind)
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

// ask sends a query with a new ID, and returns its scores even if they are late.
func (c *caller) ask(kind int) ([]float64, error) {
	inputs := []tensor{{"products", "UINT64", []int{productsPerQuery}, productsOf(kind)}}
	if c.withShopper {
		inputs = append(inputs, tensor{"shopper", "UINT64", []int{1}, []float64{float64(kind)}})
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*deadline)
	defer cancel()
	body := must(json.Marshal(map[string]any{"id": rand.Text(), "inputs": inputs, "parameters": map[string]any{"timeout": deadline.Microseconds()}}))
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

// keepsAnswering sends queries at a steady rate while something is done. No answer may be wrong, and of every 10 s worth of queries,
// 99% must be answered.
func (c *caller) keepsAnswering(what string, qps float64, do func()) {
	c.Helper()
	var (
		mu     sync.Mutex
		sent   int
		missed []int // the queries' numbers
		causes = map[string]int{}
		open   sync.WaitGroup
	)
	began, places := time.Now(), make(chan struct{}, mostOpen)
	ask := func(kind int) ([]float64, error) {
		scores, err := c.ask(kind)
		if err != nil {
			mu.Lock()
			defer mu.Unlock()
			causes[time.Now().Format(time.TimeOnly)+" "+queryID.ReplaceAllString(err.Error(), "ID")]++
		}
		return scores, err
	}
	send := func(number int) {
		defer func() { <-places }()
		kind := number % kinds
		scores, err := ask(kind)
		for try := 1; try < mostTries && err != nil && causedByAStall.MatchString(err.Error()); try++ {
			time.Sleep(retryAfter)
			scores, err = ask(kind)
		}
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			missed = append(missed, number)
		} else if !slices.Equal(scores, c.want[kind]) {
			c.Errorf("during %s, a query got the wrong scores", what)
		}
	}
	ctx, stop := context.WithCancel(c.Context())
	open.Go(func() {
		for due := time.Tick(time.Duration(float64(time.Second) / qps)); ctx.Err() == nil; sent++ {
			<-due
			places <- struct{}{}
			number := sent
			open.Go(func() { send(number) })
		}
	})
	func() {
		defer open.Wait()
		defer stop()
		do()
	}()
	c.Logf("%s took %.0f s at up to %.0f queries a second, and %d of %d missed. Tries failed by %v", what, time.Since(began).Seconds(), qps, len(missed), sent, causes)
	window := min(sent, int(10*qps))
	allowed := window / 100
	slices.Sort(missed)
	for i := allowed; i < len(missed); i++ {
		if first := missed[i-allowed]; missed[i]-first < window {
			c.Errorf("from query %d of %s on, under 99%% were answered", first, what)
			return
		}
	}
}
