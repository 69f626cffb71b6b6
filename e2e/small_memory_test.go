package e2e

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// smallCap is the least memory limit that a dispatcher or a proxy starts under.
const smallCap = 512 << 20

// limitedTo returns a user whose processes take that for their memory limit, as they would a container's.
func limitedTo(t *testing.T, bytes int) user {
	return user{T: t, home: t.TempDir(), env: []string{fmt.Sprint("GOMEMLIMIT=", (bytes/5+1)*4)}}
}

func TestDispatcherStaysUnderASmallMemoryCap(t *testing.T) {
	floodWithBadBodies(limitedTo(t, smallCap), smallCap)
}

// The queries are valid and their deadlines are long, so only its bounds on memory make the dispatcher refuse any.
func TestWideRowsStayUnderASmallMemoryCap(t *testing.T) {
	const (
		products = 1000 // which take 4 MB
		largest  = wire.MaxRowBytes / (8 + 4*wire.MaxFeatures)
		senders  = 160
		// Past the bound on unfinished frames, the Go client loses its connection. A REST caller may be hung up on as it sends.
		outcomes = "^200|unavailable|overloaded|connection to the dispatcher was lost|EOF|connection reset|broken pipe|closed"
	)
	u := limitedTo(t, smallCap)
	u.write("catalog.yaml", `{name: c, features: 1024, types: [{name: cpu, usd_per_hour: 1, boot: 1s, curve: [[10, 1], [1000, 40]]}]}`)
	scenario := u.write("wide.yaml", `{name: wide, catalog: catalog.yaml, budget_usd_per_hour: 1, demand_qps: 1, dispatchers: 1,
classes: [{name: wide, share: 1, deadline: 20s, sizes: [[1000, 1]]}], load: [{at: 0s, qps: 1}, {at: 5s, qps: 1}]}`)
	c := cluster{command: u.start("up", scenario, "--json")}
	c.awaitText(`"controllers"`)
	if err := json.Unmarshal([]byte(c.stdout.String()), &c.Target); err != nil {
		t.Fatal(err)
	}
	// The clients connect beforehand, since this process is too busy in a flood to finish their handshakes in time.
	idle := make(chan *client.Client, senders)
	for range senders {
		conn, err := client.Dial(t.Context(), client.Config{Addrs: []string{c.Dispatchers[0].Addr}, Deadline: 20 * time.Second})
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		idle <- conn
	}
	native := func(products int) func() string {
		query := client.Query{Products: make([]uint64, products), Features: make([]float32, products*wire.MaxFeatures)}
		return func() string {
			conn := <-idle
			defer func() { idle <- conn }()
			if _, err := conn.Score(t.Context(), query); err != nil {
				return err.Error()
			}
			return "200"
		}
	}
	rest := func(addr string, products int) func() string {
		const tensor = `{"name":%q,"datatype":%q,"shape":[%s],"parameters":{"binary_data_size":%d}}`
		ids, features := 8*products, 4*wire.MaxFeatures*products
		head := fmt.Sprintf(`{"parameters":{"timeout":20000000},"inputs":[`+tensor+","+tensor+","+tensor+"]}", "shopper", "UINT64", "1", 8,
			"products", "UINT64", strconv.Itoa(products), ids, "features", "FP32", fmt.Sprint(products, ",", wire.MaxFeatures), features)
		body := append([]byte(head), make([]byte, 8+ids+features)...)
		return post("http://"+addr+"/v2/models/ranker/infer", body, oip.LengthHeader, strconv.Itoa(len(head)))
	}
	byClient, byREST := native(products), rest(c.Dispatchers[0].HTTP, products)
	c.await("an answer", func() bool { return byClient() == "200" })

	p := c.capMemory("dispatcher", smallCap)
	p.survive("the Go client", senders, outcomes, byClient)
	p.survive("REST", senders, outcomes, byREST)
	var turn atomic.Int32
	p.survive("both", 2*senders, outcomes, func() string { return []func() string{byClient, byREST}[turn.Add(1)%2]() })
	p.survive("the largest query", 1, "^200", native(largest))
	p.survive("the largest query by REST", 1, "^200", rest(c.Dispatchers[0].HTTP, largest))

	proxy := u.start("proxy", "--http=127.0.0.1:0", "--grpc=")
	proxy.awaitText(`"http"`)
	var listens struct{ HTTP string }
	if err := json.Unmarshal([]byte(proxy.stdout.String()), &listens); err != nil {
		t.Fatal(err)
	}
	byProxy := rest(listens.HTTP, products)
	c.await("an answer through the proxy", func() bool { return strings.HasPrefix(byProxy(), "200") })
	cluster{command: proxy}.capMemory("proxy", smallCap).survive("a proxy", senders, outcomes, byProxy)
}

func TestARoleRefusesTooLittleMemory(t *testing.T) {
	t.Parallel()
	const nobody = "127.0.0.1:0"
	u := limitedTo(t, 100<<20)
	u.expectExit(1, "limit is 100 MiB (GOMEMLIMIT and a quarter more), and this role needs at least 512 MiB", "dispatcher", "--controllers", nobody)
	u.expectExit(1, "needs at least 512 MiB", "proxy", "--dispatchers", nobody)
	u.expectExit(1, "needs at least 128 MiB", "worker", "--dispatchers", nobody)
	u.expectExit(1, "needs at least 128 MiB", "registrar")
}
