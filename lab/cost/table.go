package cost

import (
	_ "embed"
	"encoding/json"
	"sync"
	"time"

	"larkspur/internal/base/catalog"
)

// Loop is a kind of event loop. A proxy has no kind of its own: it is a Gateway in front of a Client.
type Loop string

// The kinds of loop.
const (
	Dispatcher Loop = "dispatcher" // its main loop
	Gateway    Loop = "gateway"    // a front, which reads and answers calls by REST or gRPC
	Registrar  Loop = "registrar"
	Worker     Loop = "worker" // with a simulated model
	Client     Loop = "client" // a load generator that uses the Go client
	Caller     Loop = "caller" // one that uses a stock library
)

// Table says what work costs.
type Table struct {
	// Layers has prices on an idle host, by name. A loop's price for an item is the sum over its LayersOf.
	Layers map[string]Prices `json:"layers"`
	// Crowding says how much slower a core is while the host's others are busy, since they share caches, memory and often a
	// physical core. See Slowdown.
	Crowding float64 `json:"crowding"`
	// Oversleep is how late a loop wakes from waiting for its pace: Linux's timer slack, and the time to leave an idle state.
	Oversleep time.Duration `json:"oversleep"`
}

// Slowdown returns the factor on every price, while that share of a host's cores is busy: 1 + Crowding × busy².
func (t *Table) Slowdown(busy float64) float64 { return 1 + t.Crowding*busy*busy }

// The layers that every kind of loop shares.
const (
	AnyLoop = "any"
	TLS     = "tls"
)

// LayersOf names the layers that apply to a loop, in a cluster whose callers use that protocol. For a gateway with gRPC and TLS they
// are "any", "gateway", "gateway/grpc" and "tls".
func LayersOf(loop Loop, protocol catalog.Protocol, tls bool) []string {
	layers := []string{AnyLoop, string(loop), string(loop) + "/" + protocol.String()}
	if tls {
		layers = append(layers, TLS)
	}
	return layers
}

// Prices returns a loop's prices.
func (t *Table) Prices(loop Loop, protocol catalog.Protocol, tls bool) (sum Prices) {
	for _, layer := range LayersOf(loop, protocol, tls) {
		sum.Add(new(t.Layers[layer]), 1)
	}
	return sum
}

//go:embed table.json
var fittedJSON []byte

// Fitted returns the table that tools/fitcosts has fitted to measured.csv. The caller must not change it.
var Fitted = sync.OnceValue(func() (t *Table) {
	if err := json.Unmarshal(fittedJSON, &t); err != nil {
		panic("table.json: " + err.Error())
	}
	return t
})
