package rig

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"larkspur/test/audit/judge"
)

const (
	modelName = "audited"
	modelQPS  = 22 // under what one small box is rated at, and over 7/8 of it
	// The model says 400 to the feature poison, and 500 to glitch. It gives that reason for both.
	poison, glitch = -1, -2
	reason         = "a feature may not be negative"
	// fatal is the feature that crashes a server, which is back after reboot.
	fatal, reboot = -7, 4 * time.Second
)

// Model is a machine of the operator's own: a model server as slow as a small box, and the worker in front of it.
type Model struct {
	*Node
	server          *http.Server
	crashed         atomic.Bool
	crashes         atomic.Int64
	version, factor atomic.Int64
}

// batchTime is, with HTTP, about the catalog's curve for a small box.
func batchTime(products int) time.Duration {
	return time.Millisecond + time.Duration(products)*70*time.Microsecond
}

// ownType is what the servers can really do. They are never throttled, so a rating that follows them may pass a small box's.
var ownType = judge.Type{Name: "own", Slots: 1, Curve: []judge.Point{{Products: 1, Time: batchTime(1)}, {Products: 1000, Time: batchTime(1000)}}}

// ownScore differs between versions in every score, and needs every bit of the feature.
func ownScore(model string, shopper, product uint64, feature float64) float64 {
	version, _ := strconv.ParseFloat(strings.TrimPrefix(model, modelName+"/"), 64) // a wrong name gives wrong scores
	return twoTower(shopper, product) + feature + 100*version
}

func (q *query) addFeatures(t Traffic, r *rand.Rand) judge.Purpose {
	for range q.products {
		q.features = append(q.features, r.Float64())
	}
	if r.Float64() >= t.Rejected {
		return judge.Load
	}
	bad := &q.features[r.IntN(len(q.features))]
	if t.Unblamed {
		*bad = glitch
		return judge.Failing
	}
	*bad = poison
	return judge.Rejected
}

func (c *Cluster) addModel() {
	m := &Model{Node: c.add("worker", new([]*Node))}
	m.Name = fmt.Sprint("own-", len(c.Models))
	m.version.Store(1)
	m.factor.Store(1)
	routes := http.NewServeMux()
	routes.HandleFunc("POST /v2/models/"+modelName+"/infer", m.infer)
	routes.HandleFunc("GET /", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"name":%q,"outputs":[{"name":"scores","datatype":"FP64","shape":[-1]}],"inputs":[{"name":"shopper","datatype":"UINT64","shape":[-1]},
			{"name":"products","datatype":"UINT64","shape":[-1]},{"name":"features","datatype":"FP64","shape":[-1,1]}]}`, modelName)
	})
	m.server = &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		m.dropIfCrashed()
		routes.ServeHTTP(w, r)
	})}
	listener := must(net.Listen("tcp", m.http))
	go func() { _ = m.server.Serve(listener) }() // until it is closed
	m.args = []string{
		"--model", "http://" + m.http + "/v2/models/" + modelName + "?per_row=*", "--catalog", filepath.Join(c.dir, "catalog.yaml"), "--type", "small",
		"--seat", fmt.Sprint(len(c.Models)), "--dispatchers", strings.Join(addrs(c.Dispatchers), ","),
	}
	m.start()
	c.Models = append(c.Models, m)
	c.note(func(e *judge.Evidence) {
		e.Reason, e.Own = reason, append(e.Own, judge.Rental{Machine: m.Name, Type: ownType.Name, Ended: judge.Never})
	})
}

func (m *Model) infer(w http.ResponseWriter, r *http.Request) {
	began, version := time.Now(), fmt.Sprint(m.version.Load())
	var call struct {
		Inputs []struct {
			Name string
			Data json.RawMessage
		}
	}
	var shoppers, products []uint64
	var features []float64
	err := json.NewDecoder(r.Body).Decode(&call)
	for _, input := range call.Inputs {
		if err == nil {
			err = json.Unmarshal(input.Data, map[string]any{"shopper": &shoppers, "products": &products, "features": &features}[input.Name])
		}
	}
	if err != nil || len(shoppers) != len(products) || len(features) != len(products) {
		// A worker that starts asks, with two copies of its trial's row, whether one shopper will do for all rows.
		twoRowsOneShopper := len(shoppers) == 1 && len(products) == 2 && len(features) == 2
		probe := twoRowsOneShopper && products[0] == products[1] && features[0] == features[1]
		if r.Context().Err() == nil && !probe {
			m.cluster.Complain("model", "%s got a batch that it can't read, of %d shoppers, %d products and %d features: %v", m.Name, len(shoppers), len(products), len(features), err)
		}
		http.Error(w, `{"error":"unreadable"}`, http.StatusBadRequest)
		return
	}
	if slices.Contains(features, fatal) {
		m.crash()
	}
	m.dropIfCrashed()
	for feature, status := range map[float64]int{poison: http.StatusBadRequest, glitch: http.StatusInternalServerError} {
		if slices.Contains(features, feature) {
			http.Error(w, fmt.Sprintf(`{"error":%q}`, reason), status)
			return
		}
	}
	scores := make([]float64, len(products))
	for i := range scores {
		scores[i] = ownScore(modelName+"/"+version, shoppers[i], products[i], features[i])
	}
	body := must(json.Marshal(map[string]any{"model_name": modelName, "model_version": version,
		"outputs": []any{map[string]any{"name": "scores", "datatype": "FP64", "shape": []int{len(scores)}, "data": scores}}}))
	work := batchTime(len(scores))
	time.Sleep(work*time.Duration(m.factor.Load()) - time.Since(began))
	m.dropIfCrashed()
	_, _ = w.Write(body) // the worker may have given up
}

func (m *Model) crash() {
	if m.crashed.Swap(true) {
		return
	}
	m.crashes.Add(1)
	end := m.fault("kill")
	time.AfterFunc(reboot, func() {
		m.crashed.Store(false)
		end()
	})
}

// dropIfCrashed ends a request's connection with no answer.
func (m *Model) dropIfCrashed() {
	if m.crashed.Load() {
		panic(http.ErrAbortHandler)
	}
}

// SendFatal sends a query that crashes any server that gets it, in a burst of small good ones, so that it shares a batch.
func (c *Cluster) SendFatal(burst int) {
	l := c.load
	for i := range burst {
		id, r := l.fresh()
		q := newQuery(id, 10, Deadline, r)
		purpose := q.addFeatures(Traffic{}, r)
		if i == burst/2 {
			q.features[0], purpose = fatal, judge.Fatal
		}
		l.offer(q, purpose, interfaces[0], c.now(), r)
	}
}

// Crashes counts those of all model servers so far.
func (c *Cluster) Crashes() (n int) {
	for _, m := range c.Models {
		n += int(m.crashes.Load())
	}
	return n
}

// Serve changes the model behind a running server. The worker has to notice, and leaves the pool for a moment.
func (m *Model) Serve(version int) {
	m.fault("restart")()
	m.version.Store(int64(version))
}

// Slow multiplies the time of the models' batches.
func (c *Cluster) Slow(factor int, models ...*Model) (cure func()) {
	f := judge.Fault{Kind: "slow", Role: "worker", Factor: float64(factor)}
	set := func(factor int) {
		for _, m := range models {
			m.factor.Store(int64(factor))
		}
	}
	for _, m := range models {
		f.Nodes = append(f.Nodes, m.Name)
	}
	end := c.fault(f)
	set(factor)
	return func() {
		set(1)
		end()
	}
}
