package gateway_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/credentials/insecure"

	"larkspur/lab/tiny"
)

// test/stock plays the same faults on real processes with tritonclient, and leaves their times to this test.
func TestAProxyEndsEveryQueryWithinTwoDeadlinesAndLeavesALostDispatcher(t *testing.T) {
	eachInVirtualTime(t, map[string]func(*testing.T){
		"killed": func(t *testing.T) { askAProxyThrough(t, func(d tiny.Dispatcher) { d.Kill() }) },
		"frozen": func(t *testing.T) { askAProxyThrough(t, func(d tiny.Dispatcher) { d.Freeze(t) }) },
	})
}

// askAProxyThrough sends queries open-loop, from a second before a fault of the proxy's first dispatcher until four after.
func askAProxyThrough(t *testing.T, fault func(tiny.Dispatcher)) {
	const deadline, gap, recovery = 500 * time.Millisecond, 20 * time.Millisecond, 3 * time.Second
	c := start(t, tiny.Options{Deadline: deadline})
	var proxy tiny.Dispatcher
	proxy.HTTP, proxy.GRPC = c.AddProxy()
	service := dialGRPC(t, proxy, insecure.NewCredentials())
	ask := func(id string, byGRPC bool) (refusal string) {
		if byGRPC {
			if _, err := service.ModelInfer(t.Context(), message(id)); err != nil {
				return err.Error()
			}
		} else if _, text := fetchOnce(t, http.DefaultClient, "http://"+proxy.HTTP+"/v2/models/ranker/infer", body(id, deadline)); !strings.Contains(text, scores) {
			return "no scores in " + text
		}
		return ""
	}
	tiny.Eventually(t, "the proxy answers", func() bool { return ask("", true) == "" })

	explicit := regexp.MustCompile("(overloaded|deadline exceeded): query")
	var open sync.WaitGroup
	for sent := -time.Second; sent < recovery+time.Second; sent += gap {
		if sent == 0 {
			fault(c.Dispatchers[0])
		}
		open.Go(func() {
			began := time.Now()
			refusal := ask(fmt.Sprint("q", sent), sent/gap%2 == 0)
			mayBeRefused := sent >= -deadline && sent <= recovery && explicit.MatchString(refusal)
			if took := time.Since(began); took > 2*deadline || refusal != "" && !mayBeRefused {
				t.Errorf("the query that was sent %v after the fault took %v. Its refusal: %q", sent, took, refusal)
			}
		})
		time.Sleep(gap)
	}
	open.Wait()
}
