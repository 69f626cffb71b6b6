package kubernetes

import (
	"slices"
	"sync"
	"time"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"

	"larkspur/test/kubernetes/standin"
)

// These are the chart's defaults, in dollars an hour.
const defaultBudget, podPrice = 2, 0.057

// slowPool is the fewest Pods that carry the demand of slowMachines with 30% of them gone. A slow host can only add to it.
const slowPool = 16

// slowMachines are flags for a pool whose rated load is light enough to run beside the other tests.
// Their boot is long enough that queries are missed if a Pod stops at its notice.
const slowMachines = "--set settings.demand_qps=200,machines.types.small.podAnnotations.standin/boot=3s --set-json " +
	`'catalog.types=[{"name": "small", "usd_per_hour": 0.057, "preemptible": true, "boot": "3s", "curve": [[10, 6], [100, 45], [400, 175]]}]'`

func isMachine(pod *core.Pod) bool { return pod.Labels["larkspur/cluster"] != "" }

func hasEnded(pod *core.Pod) bool {
	return pod.Status.Phase == core.PodFailed || pod.Status.Phase == core.PodSucceeded
}

// machines returns the rented Pods.
func (u *user) machines() []core.Pod {
	return slices.DeleteFunc(u.pods(), func(pod core.Pod) bool { return !isMachine(&pod) })
}

func (u *user) awaitReady() status {
	u.Helper()
	return u.awaitStatus("the whole pool to serve", func(s status) bool { return s.Ready && s.Rated >= s.Demand })
}

// bill judges the budget by the API server's own record, at each change to a Pod. It counts every rented Pod that the server
// holds, even a gated one, and each that has gone within the hold.
type bill struct {
	*user
	hold     time.Duration
	mirrored func() []*core.Pod

	mu     sync.Mutex
	budget float64
	until  map[types.UID]time.Time // when each Pod stops counting, or zero while it hasn't ended
	most   float64
}

func (u *user) watchBill(budget float64, hold time.Duration) *bill {
	b := &bill{user: u, hold: hold, budget: budget, until: map[types.UID]time.Time{}}
	b.mirrored = standin.Mirror(u.Context(), cluster.API, standin.Pods, u.namespace, b.note)
	return b
}

func (b *bill) note(pod *core.Pod, gone bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !isMachine(pod) || !b.until[pod.UID].IsZero() || b.Context().Err() != nil {
		return
	}
	b.until[pod.UID] = time.Time{}
	if gone || hasEnded(pod) {
		b.until[pod.UID] = time.Now().Add(b.hold)
	}
	b.judge()
}

func (b *bill) judge() {
	counted := 0
	for _, until := range b.until {
		if until.IsZero() || time.Now().Before(until) {
			counted++
		}
	}
	cost := float64(counted) * podPrice
	b.most = max(b.most, cost)
	if cost > b.budget {
		b.Errorf("%d Pods cost $%.3f an hour, on a budget of $%v", counted, cost, b.budget)
	}
}

// setBudget is for just before a rise, or once a cut is no longer pending.
func (b *bill) setBudget(usd float64) {
	b.Helper()
	held := b.machines()
	b.mu.Lock()
	defer b.mu.Unlock()
	for uid, until := range b.until { // this watch may be behind the leader's
		runs := func(pod core.Pod) bool { return pod.UID == uid && !hasEnded(&pod) }
		if until.IsZero() && !slices.ContainsFunc(held, runs) {
			b.until[uid] = time.Now().Add(b.hold)
		}
	}
	b.budget = usd
	b.judge()
}

// count returns how many rented Pods the API server holds, and how many of those have a node. It makes no call.
func (b *bill) count() (held, placed int) {
	rented := slices.DeleteFunc(b.mirrored(), func(pod *core.Pod) bool { return !isMachine(pod) })
	held = len(rented)
	return held, len(slices.DeleteFunc(rented, func(pod *core.Pod) bool { return pod.Spec.NodeName == "" }))
}

func (b *bill) everMade() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.until)
}

// expectReached fails unless the budget has been the limit at some time. If it never was, it was easy to keep.
func (b *bill) expectReached() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.most+podPrice <= b.budget {
		b.Errorf("the Pods never cost over $%.3f of $%v", b.most, b.budget)
	}
}
