package admin

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"time"

	"larkspur/lab/calm"
)

// sendOnce ends the test if the answer is that of an election, and a stall of the host explains it.
func (c *cluster) sendOnce(x exchange) error {
	request := calm.Begin()
	err := c.client().send(c.t.Context(), c.admins[0], x)
	if e, _ := errors.AsType[*Error](err); e != nil && e.Code >= http.StatusServiceUnavailable && request.Excuses(c.t) {
		calm.SkipRest(c.t)
	}
	return err
}

func TestAResentChangeIsConfirmedButUndoesNoLaterOne(t *testing.T) {
	c := startCluster(t)
	client, ctx := c.client(), t.Context()
	for _, pair := range [][2]Change{
		{{BudgetUSD: new(6.0)}, {BudgetUSD: new(7.0)}},
		{{DemandQPS: new(10.0)}, {AutoDemand: true}},
		{{Price: &Price{"box", 1.5}}, {Price: &Price{"box", 1.25}}},
		{{Catalog: testCatalog}, {Price: &Price{"box", 1.25}}},
		{{Workload: &Declaration{DelayMS: new(3.0)}}, {Workload: &Declaration{DelayMS: new(4.0)}}},
	} {
		change, later := pair[0], pair[1]
		change.BaseVersion = new(must(client.Status(ctx)).Version)
		must(client.Change(ctx, change))
		again := exchange{path: changesPath, body: must(json.Marshal(change)), reply: new(Result), maybeSaved: errors.New("no answer")}
		if err := c.sendOnce(again); err != nil {
			t.Errorf("%s, sent again: %v", again.body, err)
		}
		must(client.Change(ctx, later))
		if refusal, _ := errors.AsType[*Error](c.sendOnce(again)); refusal == nil || refusal.Code != http.StatusConflict {
			t.Errorf("%s, sent again after a later change: %v", again.body, refusal)
		}
	}
}

// slowWayBack holds up each answer that gives a change its base.
type slowWayBack struct{ http.RoundTripper }

func (s slowWayBack) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == basePath {
		defer time.Sleep(100 * time.Millisecond)
	}
	return s.RoundTripper.RoundTrip(r)
}

func TestAClientsOwnEarlierChangeIsNeverTakenForALaterOne(t *testing.T) {
	client := startCluster(t).client()
	client.http.Transport = slowWayBack{client.http.Transport}
	for _, usd := range []float64{6, 7} {
		if _, err := client.SetBudget(t.Context(), usd); err != nil {
			t.Fatal(err)
		}
	}
}
