package pods

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/types"

	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

// pod is what is known of one Pod. Each fact can only come true, so replies, listings and events may be read in any order.
type pod struct {
	uid           types.UID
	name, request string
	// instance is set if the Pod is a machine: a receipt names it, or its gate has been lifted.
	instance *provider.Instance
	// knownAt is a time by which it had been made.
	knownAt time.Duration
	// seen says that the API server has shown the Pod itself, and not only its receipt.
	seen, lifted bool
	node         string
	// soughtAt is when the latest launch of its request ended, and stray says that it is to be deleted (strays.go).
	soughtAt time.Duration
	stray    bool
	// killAt is the end of its grace period, if it has been deleted, or else Never.
	killAt time.Duration
	// endedAt is a time by which its containers had ended for good, or else Never. A Pod that is gone has ended too.
	endedAt time.Duration
	gone    bool
	// warnedOf is the earliest end that the present watcher has had a notice of, or Never.
	warnedOf time.Duration
	// template and revision are what it was made from, and cameUp says that it has been ready.
	template, revision string
	cameUp             bool
}

func (k pod) ended() bool { return k.endedAt != node.Never }

// waits reports whether a Pod is behind its gate and may yet run, as far as is known.
func (k pod) waits() bool {
	going := k.stray || k.deleted()
	return !k.lifted && !k.ended() && !going
}

// live reports whether a Pod is a machine that hasn't ended.
func (k pod) live() bool { return k.instance != nil && !k.ended() }

func (k pod) warned() bool { return k.warnedOf != node.Never }

func (k pod) deleted() bool { return k.killAt != node.Never }

func (k *pod) end(now time.Duration) { k.endedAt = min(k.endedAt, now) }

func (k *pod) vanish(now time.Duration) {
	k.end(now)
	k.gone = true
}

func byName(pods []pod) map[string]pod {
	named := make(map[string]pod, len(pods))
	for _, k := range pods {
		named[k.name] = k
	}
	return named
}

// table holds what is known of the cluster's Pods. Any goroutine may use it.
type table struct {
	env  node.Env
	mu   sync.Mutex
	pods map[types.UID]*pod
	// launches counts the calls that are making each request's Pods.
	launches map[string]int
	// doomed says when each node with a termination taint is expected to go, by name.
	doomed map[string]time.Duration
	notify func(provider.Notice) // nil unless this controller leads
	// lastTrouble is the latest that was logged. A request's Pods mostly have the same.
	lastTrouble string
}

func newTable(env node.Env) *table {
	return &table{env: env, pods: map[types.UID]*pod{}, launches: map[string]int{}, doomed: map[string]time.Duration{}}
}

func (t *table) entry(uid types.UID, name, request string) *pod {
	if t.pods[uid] == nil {
		t.pods[uid] = &pod{uid: uid, name: name, request: request, knownAt: t.env.Now(), killAt: node.Never, warnedOf: node.Never, endedAt: node.Never}
	}
	return t.pods[uid]
}

// get returns the zero pod, which has ended, for an unknown UID.
func (t *table) get(uid types.UID) pod {
	t.mu.Lock()
	defer t.mu.Unlock()
	return *cmp.Or(t.pods[uid], &pod{})
}

func (t *table) find(match func(*pod) bool) (found []pod) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, k := range t.pods {
		if match(k) {
			found = append(found, *k)
		}
	}
	return found
}

func (t *table) readReceipt(c *receipt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	mark := c.stored.GetAnnotations()[annotationMark]
	for _, line := range c.Pods {
		if line.Done {
			delete(t.pods, line.UID) // an older copy of the receipt may have brought it back, with a new hold
			continue
		}
		instance := c.instance(line)
		instance.Mark = mark
		t.entry(line.UID, line.Name, c.stored.GetName()).instance = &instance
	}
}

// readPod adds what the API server has said of a Pod, and returns all that is then known.
func (t *table) readPod(o *object) pod {
	t.mu.Lock()
	defer t.mu.Unlock()
	k := t.entry(o.GetUID(), o.GetName(), text(o.Object, "metadata", "labels", labelRequest))
	k.seen, k.node = true, cmp.Or(k.node, text(o.Object, "spec", "nodeName"))
	k.template, k.revision, _ = strings.Cut(text(o.Object, "metadata", "annotations", annotationTemplate), "/")
	isReady := func(condition map[string]any) bool {
		return condition["type"] == "Ready" && condition["status"] == "True"
	}
	k.cameUp = k.cameUp || slices.ContainsFunc(items(o.Object, "status", "conditions"), isReady)
	gated := slices.ContainsFunc(items(o.Object, "spec", "schedulingGates"), func(gate map[string]any) bool { return gate["name"] == gateName })
	k.lifted = k.lifted || !gated
	if k.lifted && k.instance == nil {
		// Someone may have deleted its receipt. If the annotation is missing too, it is listed without a token, and so released.
		k.instance = new(provider.Instance)
		_ = json.Unmarshal([]byte(o.GetAnnotations()[annotationInstance]), k.instance)
		k.instance.ID = k.name
	}
	if at, grace := o.GetDeletionTimestamp(), o.GetDeletionGracePeriodSeconds(); at != nil && grace != nil && !k.deleted() {
		k.killAt = t.env.Now() + min(time.Until(at.Time), time.Duration(*grace)*time.Second) // the server's clock may be ahead
	}
	trouble := troubleOf(o)
	isNews := trouble != "" && trouble != t.lastTrouble
	if isNews && k.live() && !k.deleted() {
		t.lastTrouble = trouble
		t.env.Log().Warn("a Pod doesn't run", "pod", k.name, "type", k.instance.Type, "cause", trouble)
	}
	if phase := text(o.Object, "status", "phase"); phase == "Succeeded" || phase == "Failed" {
		k.end(t.env.Now())
	}
	t.warn(k)
	return *k
}

// troubleOf returns Kubernetes' own words for why a Pod has failed, has no node or can't start, if it has any.
func troubleOf(o *object) string {
	if text(o.Object, "status", "phase") == "Failed" {
		return cmp.Or(text(o.Object, "status", "message"), "it has failed, and `kubectl logs` says why")
	}
	for _, condition := range items(o.Object, "status", "conditions") {
		if condition["reason"] == "Unschedulable" {
			return text(condition, "message")
		}
	}
	for _, container := range slices.Concat(items(o.Object, "status", "initContainerStatuses"), items(o.Object, "status", "containerStatuses")) {
		if message := text(container, "state", "waiting", "message"); message != "" {
			return message
		}
	}
	return ""
}

// noteGone says that the API server no longer has a Pod.
func (t *table) noteGone(uid types.UID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if k := t.pods[uid]; k != nil {
		k.vanish(t.env.Now())
	}
}

// noteAbsent says that a read which began at a time lacked some Pods. Those that had been made by then are gone.
func (t *table) noteAbsent(began time.Duration, absent func(*pod) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, k := range t.pods {
		if absent(k) && k.knownAt < began {
			k.vanish(t.env.Now())
		}
	}
}

func (t *table) forget(match func(*pod) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.pods, func(_ types.UID, k *pod) bool { return match(k) })
}
