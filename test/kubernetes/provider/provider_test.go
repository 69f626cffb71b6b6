package provider_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
	"larkspur/lab/providertest"
	"larkspur/test/kubernetes/standin"
)

func TestContract(t *testing.T) {
	t.Parallel()
	for name, share := range map[string]float64{"prompt": 0, "unreliable": 0.25} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			providertest.Run(t, func(t *testing.T) providertest.Cloud {
				r := newRig(t)
				r.door.Play(standin.Sometimes(share, standin.LoseReply, standin.Sometimes(share/2, standin.Throttle, standin.Well)))
				return providertest.Cloud{
					Provider: r.Provider, Neighbor: r.newProvider("theirs"), Post: r.loop.Post, Wait: time.Sleep,
					Type: "box", InstanceTypes: []string{"box"}, Price: price, Many: 260, Running: r.running,
					SetCapacity: func(pods int) {
						r.shell(fmt.Sprint("kubectl create quota few --hard pods=", pods, "; kubectl wait --timeout 5m quota/few --for 'jsonpath={.status.used.pods}=0'"))
					},
					Reclaim: func(id string) {
						r.awaitNodes()
						r.shell("kubectl delete pod --wait=false " + id)
					},
				}
			})
		})
	}
}

// Every write of a launch arrives again after the Pod has been released, and once more after its receipt has been tidied away.
func TestCallsThatWereHeldUpStartNothing(t *testing.T) {
	r := newRig(t)
	recorded := make(chan func(), 100)
	r.door.Play(func(w http.ResponseWriter, call *http.Request, server http.Handler) {
		body, _ := io.ReadAll(call.Body)
		send := func(w http.ResponseWriter) {
			again := call.Clone(context.Background())
			again.Body = io.NopCloser(bytes.NewReader(body))
			server.ServeHTTP(w, again)
		}
		if call.Method != http.MethodGet {
			recorded <- func() { send(httptest.NewRecorder()) }
		}
		send(w)
	})
	id := r.launch(request("a", 1)).Instances[0].ID
	r.door.Play(standin.Well)
	r.releaseAll(id)
	r.lead()
	replay := func() {
		for range len(recorded) {
			write := <-recorded
			write()
			recorded <- write
		}
		if len(r.pods()) != 1 {
			t.Fatal("the late create had no effect, so this tests nothing")
		}
		r.changeLeader()
		r.lead()
		r.launch(request("a", 1))
		if running := r.running(); len(running) > 0 {
			t.Fatalf("%q started again", running)
		}
		r.await("the gated Pod to be removed", func() bool {
			if listed := r.list(); len(listed) != 1 || !listed[0].Ended {
				t.Fatalf("the listing has %+v", listed)
			}
			return len(r.pods()) == 0
		})
	}
	replay()
	r.await("the receipt to be removed", func() bool {
		r.skipped.Add(int64(time.Hour))
		return len(r.list()) == 0 && r.shell("kubectl get configmaps -l larkspur/cluster -o name") == ""
	})
	replay()
}

func TestAWithdrawalOvertakesALaunchThatHasMadeItsPods(t *testing.T) {
	r := newRig(t)
	var first atomic.Bool
	held, resume := make(chan struct{}), make(chan struct{})
	r.door.Play(func(w http.ResponseWriter, call *http.Request, server http.Handler) {
		if call.Method == http.MethodPost && strings.HasSuffix(call.URL.Path, "/configmaps") && !first.Swap(true) {
			close(held)
			<-resume
		}
		server.ServeHTTP(w, call)
	})
	late := make(chan provider.Outcome, 1)
	go func() { late <- r.launch(request("a", 2)) }()
	<-held
	next := r.newProvider("ours")
	withdrawn := repeated(r, func(done func(provider.Outcome, error)) { next.Withdraw(request("a", 2), done) })
	close(resume)
	if launched := <-late; withdrawn.Refusal != provider.ErrWithdrawn || launched.Refusal != provider.ErrWithdrawn || len(r.running()) > 0 {
		t.Fatalf("the outcomes are %+v and %+v, and %q run", withdrawn, launched, r.running())
	}
	r.lead()
	r.await("the gated Pods to be removed", func() bool { return len(r.list())+len(r.pods()) == 0 })
}

// A restore can lose a request that has made its Pods, and has no receipt yet. Nobody then repeats it or withdraws it.
func TestGatedPodsAreKeptOnlyWhileTheirLaunchIsRepeated(t *testing.T) {
	r := newRig(t)
	r.door.Play(func(w http.ResponseWriter, call *http.Request, server http.Handler) {
		if call.Method == http.MethodPost && strings.HasSuffix(call.URL.Path, "/configmaps") {
			standin.Down(w, call, server)
		}
		server.ServeHTTP(w, call)
	})
	fail := func(token string) {
		if _, err := once(r, func(done func(provider.Outcome, error)) { r.Launch(request(token, 2), node.Never, done) }); err == nil {
			t.Fatal("a launch succeeded without its receipt")
		}
	}
	fail("repeated")
	first := r.pods()
	fail("lost")
	r.skipped.Add(int64(15 * time.Second))
	fail("repeated")
	r.lead()
	r.await("the lost request's Pods to be removed", func() bool {
		fail("repeated")
		r.list()
		return len(r.pods()) == 2
	})
	r.door.Play(standin.Well)
	r.launch(request("repeated", 2))
	if kept := r.pods(); len(r.running()) != 2 || kept[0].UID != first[0].UID || kept[1].UID != first[1].UID {
		t.Errorf("%q run, and not the Pods that the first launch made", r.running())
	}
}

func TestAnExpiredLaunchMakesNothing(t *testing.T) {
	r := newRig(t)
	_, err := once(r, func(done func(provider.Outcome, error)) { r.Launch(request("a", 1), 0, done) })
	if err == nil || len(r.pods()) > 0 {
		t.Fatalf("it ended with %v, and made %d Pods", err, len(r.pods()))
	}
}

func TestAPodHasItsZoneAndItsVersion(t *testing.T) {
	r := newRig(t)
	asked := request("a", 4)
	asked.Zone, asked.Runs = "zone-b", &provider.Runs{ModelID: catalog.ModelID{Model: "feed", Version: "9"}}
	r.launch(asked)
	r.awaitNodes()
	for _, pod := range r.pods() {
		if image := pod.Spec.Containers[0].Image; pod.Spec.NodeName != "node-zone-b" || image != "registry.invalid/feed:9" {
			t.Errorf("a Pod runs %s on %s", image, pod.Spec.NodeName)
		}
	}
	r.shell("kubectl delete configmaps -l larkspur/cluster")
	r.changeLeader()
	listed := r.list()
	if len(listed) != 4 || listed[3].Zone != "zone-b" || listed[3].Runs != asked.Runs.ModelID || listed[3].Machine != asked.Machines[3] || listed[3].MaxPrice != price {
		t.Errorf("without their receipt, the Pods are listed as %+v", listed)
	}
}

func TestARefusalHasItsKind(t *testing.T) {
	t.Parallel()
	for script, want := range map[string]provider.Error{
		"kubectl delete podtemplate box":                                         provider.ErrUnknownType,
		"kubectl delete serviceaccount worker":                                   provider.ErrInvalid,
		"kubectl annotate podtemplate box --overwrite larkspur/usd-per-hour=NaN": provider.ErrInvalid,
		"kubectl create quota none --hard pods=0; kubectl wait --timeout 5m quota/none --for jsonpath={.status.used.pods}=0": provider.ErrQuota,
	} {
		t.Run(string(want), func(t *testing.T) {
			r := newRig(t)
			r.shell(script)
			if got := r.launch(request("a", 40)); got.Refusal != want || len(r.pods()) > 0 {
				t.Errorf("after %q the outcome is %+v", script, got)
			}
		})
	}
}

func TestAPodHasEndedOnlyOnceItsKubeletSaysSo(t *testing.T) {
	r := newRig(t)
	id := r.launch(request("a", 1)).Instances[0].ID
	r.awaitNodes()
	r.shell("kubectl label pod --all stuck=yes")
	r.loop.Post(func() { r.Sign("c:v7") })
	if ended := slices.Concat(r.release(id), r.release(id)); len(ended) > 0 || r.list()[0].Ended {
		t.Fatal("a Pod that is still terminating counts as ended")
	}
	r.shell(`kubectl patch pod ` + id + ` --subresource status --patch '{"status": {"phase": "Failed"}}'`)
	r.changeLeader()
	if got := r.list()[0]; !got.Ended || got.Mark != "c:v7" {
		t.Fatalf("a Pod that has failed is listed as %+v", got)
	}
}

func TestTheNextLeaderFindsAMark(t *testing.T) {
	r := newRig(t)
	ids := []string{r.launch(request("a", 1)).Instances[0].ID, r.launch(request("b", 1)).Instances[0].ID}
	repeated(r, func(done func(any, error)) {
		r.Sign("c:v9")
		r.Mark(ids, func(err error) { done(nil, err) })
	})
	r.changeLeader()
	if listed := r.list(); listed[0].Mark != "c:v9" || listed[1].Mark != "c:v9" {
		t.Errorf("the listing has %+v", listed)
	}
}

func TestAnEndedPodIsListedThroughItsHoldAndNoLonger(t *testing.T) {
	r := newRig(t)
	r.lead()
	launched := r.launch(request("a", 2)).Instances
	r.releaseAll(launched[0].ID)
	r.changeLeader()
	r.lead()
	r.list()
	r.skipped.Add(int64(r.Terms().Hold))
	for range 5 {
		if listed := r.list(); len(listed) != 2 || !listed[0].Ended || listed[1].Ended {
			t.Fatalf("during the hold the listing has %+v", listed)
		}
	}
	r.skipped.Add(int64(5 * time.Minute))
	r.await("the Pod to be forgotten", func() bool { return len(r.list()) == 1 })
	r.changeLeader()
	if listed := r.list(); len(listed) != 1 || listed[0].Ended {
		t.Fatalf("the next leader's listing has %+v", listed)
	}
}

func TestATerminationTaintIsANoticeForEachLeader(t *testing.T) {
	r := newRig(t)
	// The node is closed to the scheduler, so no other test's Pod is on it.
	r.shell(`kubectl patch podtemplate box --patch '{"template": {"spec": {"schedulerName": "none"}}}'
		kubectl create -f - <<<'{"apiVersion": "v1", "kind": "Node", "metadata": {"name": "` + r.namespace + `"},
			"spec": {"taints": [{"key": "example.com/other", "effect": "NoSchedule"}]}}'`)
	notices := r.lead()
	id := r.launch(request("a", 2)).Instances[1].ID
	r.shell(`kubectl create -f - <<<'{"apiVersion": "v1", "kind": "Binding", "metadata": {"name": "` + id + `"}, "target": {"name": "` + r.namespace + `"}}'`)
	r.list()
	if len(notices) > 0 {
		t.Fatalf("another taint gave the notice %+v", <-notices)
	}
	r.shell("kubectl taint node " + r.namespace + " " + taint + ":NoSchedule")
	r.expectNotice(notices, id, taintNotice)
	r.changeLeader()
	r.expectNotice(r.lead(), id, taintNotice)
}

const expired = `{"kind": "Status", "apiVersion": "v1", "status": "Failure", "reason": "Expired", "code": 410}`

// The server forgets every version that a watch has begun from. It says so in an event, after the status 200.
func TestAWatchWhoseVersionIsGoneListsAgain(t *testing.T) {
	r := newRig(t)
	launched := r.launch(request("a", 2)).Instances
	r.awaitNodes()
	watching, changed := make(chan struct{}, 1000), make(chan struct{})
	r.door.Play(func(w http.ResponseWriter, call *http.Request, server http.Handler) {
		if !call.URL.Query().Has("watch") || !strings.HasSuffix(call.URL.Path, "/pods") {
			server.ServeHTTP(w, call)
			return
		}
		watching <- struct{}{}
		<-changed
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"type": "ERROR", "object": `+expired+"}\n")
	})
	notices := r.lead()
	<-watching
	r.shell("kubectl delete pod --force " + launched[0].ID + "; kubectl delete pod --wait=false " + launched[1].ID)
	close(changed)
	r.expectNotice(notices, launched[1].ID, 2*time.Minute)
	if listed := r.list(); !listed[0].Ended || listed[1].Ended {
		t.Errorf("the listing has %+v", listed)
	}
}

func TestAListingThatLosesALaterPageEndsNoPod(t *testing.T) {
	r := newRig(t)
	r.launch(request("a", 260))
	r.door.Play(func(w http.ResponseWriter, call *http.Request, server http.Handler) {
		if !call.URL.Query().Has("continue") {
			server.ServeHTTP(w, call)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusGone)
		_, _ = io.WriteString(w, expired)
	})
	if _, err := once(r, func(done func(provider.Page, error)) { r.List("", done) }); err == nil {
		t.Fatal("half a listing passed for a whole one")
	}
	r.door.Play(standin.Well)
	if live := slices.DeleteFunc(r.list(), func(i provider.Instance) bool { return i.Ended }); len(live) != 260 {
		t.Errorf("%d Pods are listed as live", len(live))
	}
}

// A leader steps down for a server that is silent, and not for one that is busy.
func TestAPingTellsABusyServerFromOneThatIsDown(t *testing.T) {
	r := newRig(t)
	for want, fault := range map[error]standin.Fault{provider.ErrThrottled: standin.Throttle, provider.ErrNoReply: standin.Down, nil: standin.Well} {
		r.door.Play(fault)
		r.await(fmt.Sprint("a ping to end with ", want), func() bool {
			_, err := once(r, func(done func(any, error)) { r.Ping(func(err error) { done(nil, err) }) })
			return errors.Is(err, want)
		})
	}
}

// The work is counted in calls, which a busy host doesn't change. The log has the times.
func TestItKeepsUpWith4000Pods(t *testing.T) {
	const many = 4000
	r := newRig(t)
	var calls atomic.Int64
	r.door.Play(func(w http.ResponseWriter, call *http.Request, server http.Handler) {
		if !call.URL.Query().Has("watch") { // which is renewed by the clock
			calls.Add(1)
		}
		server.ServeHTTP(w, call)
	})
	step := func(what string, mostCalls int64, do func()) {
		began, before := time.Now(), calls.Load()
		do()
		made := calls.Load() - before
		t.Logf("%s took %.2f s and %d calls", what, time.Since(began).Seconds(), made)
		if made > mostCalls {
			t.Errorf("that is over %d calls", mostCalls)
		}
	}
	listsAll := func() {
		if listed := r.list(); len(listed) != many {
			t.Fatalf("%d are listed", len(listed))
		}
	}
	r.lead()
	var ids []string
	step("the launch", 2*many+many/10, func() {
		for len(ids) < many {
			outcome := r.launch(request(fmt.Sprint("from", len(ids)), many-len(ids)))
			if len(outcome.Instances) == 0 {
				t.Fatalf("the outcome is %+v", outcome)
			}
			for _, instance := range outcome.Instances {
				ids = append(ids, instance.ID)
			}
		}
	})
	step("a listing", 3, listsAll)
	r.changeLeader()
	r.lead()
	step("a new leader's first listing", 40, listsAll)
	step("the release", 2*many, func() {
		for some := range slices.Chunk(ids, 1000) {
			r.await("the release", func() bool {
				ended := r.release(some...)
				some = slices.DeleteFunc(some, func(id string) bool { return slices.Contains(ended, id) })
				return len(some) == 0
			})
		}
	})
	if left := r.pods(); len(left) > 0 {
		t.Errorf("%d Pods are left", len(left))
	}
}
