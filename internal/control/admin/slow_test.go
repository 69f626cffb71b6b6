package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/internal/control/consensus"
	"larkspur/lab/calm"
	"larkspur/lab/long"
)

// slowDisk blocks in each save, but not past the test's end.
type slowDisk struct {
	consensus.Disk
	saveTime *atomic.Int64
	test     context.Context
}

func (d slowDisk) Save(change consensus.State) error {
	for began := time.Now(); time.Since(began) < time.Duration(d.saveTime.Load()) && d.test.Err() == nil; {
		time.Sleep(10 * time.Millisecond)
	}
	return d.Disk.Save(change)
}

// expectRaise has a command, with its usual patience, raise the budget within a time.
func (c *cluster) expectRaise(within time.Duration, controllers ...int) {
	span := calm.Begin()
	r, err := c.command(controllers...).SetBudget(c.t.Context(), 6)
	took := span.Length()
	if (err != nil || took > within) && !span.WithAftermath().JudgesEach(c.t, "a change in time", time.Second, 200*time.Millisecond) {
		calm.SkipRest(c.t)
	}
	if err != nil || r.BudgetUSD != 6 || took > within {
		c.t.Errorf("after %v, got %+v, %v", took, r, err)
	}
}

func TestChangesAreSavedOnSlowDisks(t *testing.T) {
	c := startCluster(t)
	for i := range c.saveTimes {
		c.saveTimes[i].Store(int64(1250 * time.Millisecond)) // past the longest election timeout
	}
	c.expectRaise(time.Hour)
}

func TestACommandLeavesAStuckLeaderForTheNext(t *testing.T) {
	long.Test(t)
	for name, first := range map[string]int{"sent to the leader": 0, "passed on by a follower": 1} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			stuck := c.leader()
			c.saveTimes[stuck].Store(int64(time.Hour))
			c.expectRaise(requestTimeout/3, (stuck+first)%3, (stuck+1-first)%3, (stuck+2)%3)
		})
	}
}

func TestAStuckControllerSaysSoOverPlainHTTP(t *testing.T) {
	long.Test(t)
	c := startCluster(t)
	stuck := c.leader()
	c.saveTimes[stuck].Store(int64(time.Hour))
	ctx, cancel := context.WithTimeout(t.Context(), 2*requestTimeout)
	defer cancel()
	for _, step := range []struct {
		change string
		want   []int
	}{
		// A save of the controller's own may have got stuck first.
		{`{"budget_usd_per_hour": 3}`, []int{http.StatusGatewayTimeout, http.StatusServiceUnavailable}},
		{`{"budget_usd_per_hour": 2}`, []int{http.StatusServiceUnavailable}},
	} {
		err := c.client().send(ctx, c.admins[stuck], exchange{path: changesPath, body: []byte(step.change), reply: new(Result)})
		if e, ok := errors.AsType[*Error](err); !ok || !slices.Contains(step.want, e.Code) || !strings.Contains(e.Message, "stuck") {
			t.Fatalf("%s: got %v", step.change, err)
		}
	}
	c.saveTimes[stuck].Store(0)
	// Once it has passed on a later request, it has been through those that waited.
	for c.client().send(ctx, c.admins[stuck], exchange{path: changesPath, body: []byte(`{"demand_qps": 5, "base_version": 1}`), reply: new(Result)}) != nil {
		time.Sleep(retryPause)
		if ctx.Err() != nil {
			t.Fatal("it never came back")
		}
	}
	if s := must(c.client().Status(ctx)); s.BudgetUSD == 2 {
		t.Error("a change was saved after it had been refused")
	}
}
