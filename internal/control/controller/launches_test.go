package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
)

var errThrottledCall = fmt.Errorf("%w: %w", provider.ErrRejected, provider.ErrThrottled)

func TestARequestTakesItsPriceMarketAndInstanceTypesFromOneCatalog(t *testing.T) {
	t.Parallel()
	for name, throttle := range map[string]error{"nothing is queued": nil, "machines are queued": errThrottledCall} {
		t.Run(name, func(t *testing.T) {
			r := onEC2(t, settings(100, 500))
			r.launch = func(provider.Request) error { return throttle }
			r.change(edits.Edit{DemandQPS: new(1500.0)})
			r.RunFor(5 * time.Second)
			r.change(edits.Edit{Catalog: r.withType(func(t *catalog.Type) {
				t.Price, t.Preemptible, t.InstanceTypes = 6*catalog.Dollar/5, false, []string{"other.large"}
			})})
			r.RunFor(time.Second)
			r.heal()
			r.sent = nil
			r.change(edits.Edit{DemandQPS: new(2500.0)})
			r.awaitRating(2500, time.Minute)
			cheap := slices.DeleteFunc(r.sent, func(sent provider.Request) bool { return sent.Type != "cheap" })
			r.expect(len(cheap) > 0, "no cheap machine was asked for")
			for _, sent := range cheap {
				r.expect(!sent.Spot && sent.MaxPrice == 6*catalog.Dollar/5 && slices.Equal(sent.InstanceTypes, []string{"other.large"}), "%+v was sent", sent)
			}
		})
	}
}

func TestARequestInDoubtIsNotRepeatedOnceItsUncappedPriceHasRisen(t *testing.T) {
	t.Parallel()
	s := settings(100, 500)
	s.Catalog.Type("cheap").Preemptible = false
	r := onEC2(t, s)
	r.failType("cheap", provider.ErrNoReply)
	r.change(edits.Edit{DemandQPS: new(1500.0)})
	r.RunFor(3 * time.Second)
	r.change(edits.Edit{Prices: map[string]catalog.Money{"cheap": 6 * catalog.Dollar / 5}})
	r.RunFor(time.Second)
	r.heal()
	r.sent = nil
	r.awaitRating(1500, time.Minute)
	r.await("the request to be settled", testDoubt, func() bool { return len(r.leader().Config().Requests) == 0 })
	for _, sent := range r.sent {
		r.expect(sent.MaxPrice > catalog.Dollar, "%+v was sent", sent)
	}
}

func TestALaunchThatWasOnlyEverRejectedHoldsNoMoney(t *testing.T) {
	t.Parallel()
	r := onEC2(t, settings(30, 200))
	r.failType("cheap", errRejected)
	r.change(edits.Edit{DemandQPS: new(1500.0)})
	r.awaitRating(1500, 50*time.Second)
	r.change(edits.Edit{Budget: new(12 * catalog.Dollar)})
	r.await("the cut", 5*time.Second, func() bool { return !r.cutPending })
}

// The rig fails if the money of the machines that did launch is spent again.
func TestARejectedRepeatFreesNoMoneyUntilItsMachinesHaveEnded(t *testing.T) {
	t.Parallel()
	r := onEC2(t, settings(30, 200))
	var launched string
	r.outcome = func(sent provider.Request, _ provider.Outcome) (provider.Outcome, error) {
		r.heal()
		launched = sent.Token
		r.launch = func(again provider.Request) error {
			if again.Token == launched {
				return fmt.Errorf("%w: %w", provider.ErrRejected, provider.ErrTokenReused)
			}
			return nil
		}
		return provider.Outcome{}, provider.ErrNoReply
	}
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.RunFor(time.Second)
	r.newLeader()
	r.await("the request to be settled", 30*time.Second, func() bool { _, open := openRequest(r.leader().Config(), launched); return !open })
	r.expect(launched != "" && r.count(cloud.Released) > 0, "nothing was released")
	r.await("the pool", 10*time.Minute, func() bool { return r.steady() && r.billed > 22*catalog.Dollar })
}

func TestARequestInDoubtHoldsItsMoneyForABoundedTimeAndDelaysNoOther(t *testing.T) {
	t.Parallel()
	r := onEC2(t, settings(100, 200))
	r.failType("cheap", errServer)
	r.change(edits.Edit{DemandQPS: new(1500.0)})
	asked := r.Now()
	r.awaitRating(1500, time.Minute)

	// One throttle must not stop the other type for good.
	fail, throttles := r.launch, 1
	r.launch = func(sent provider.Request) error {
		if sent.Type == "dear" && throttles > 0 {
			throttles--
			return errThrottledCall
		}
		return fail(sent)
	}
	r.change(edits.Edit{DemandQPS: new(3000.0)})
	r.awaitRating(3000, 50*time.Second)
	r.expect(throttles == 0 && len(r.leader().Config().Requests) == 1, "the requests are %+v", r.leader().Config().Requests)

	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.await("the cut", 2*testDoubt, func() bool { return !r.cutPending })
	r.expect(r.Now() > asked+2*testDoubt, "the money was freed %v after the request", r.Now()-asked)
}

func TestAStandInIsRentedWhileATypeKeepsMeetingFaults(t *testing.T) {
	r := onEC2(t, settings(100, 500))
	r.around = func(_ int, rent rentCall, done rentDone) {
		if sent := r.sent[len(r.sent)-1]; sent.Type == "cheap" {
			r.nodes[r.leading()].Post(func() { done(provider.Outcome{Refusal: provider.ErrFault}, nil) })
		} else {
			rent(done)
		}
	}
	before := r.latest().Number
	r.change(edits.Edit{DemandQPS: new(1500.0)})
	r.awaitRating(1500, 50*time.Second)
	r.expect(r.latest().Number-before < 30, "it took %d versions", r.latest().Number-before)
}

func TestMachinesAreReplacedAndCutWhileEveryListingFails(t *testing.T) {
	r := onEC2(t, settings(100, 2000))
	r.list = func() error { return errServer }
	r.newLeader()
	for _, name := range r.rented("cheap")[:5] {
		r.frozen[name] = true
	}
	r.RunFor(5 * time.Second)
	r.expect(r.latest().RatedQPS < 2000, "the rating stands")
	r.awaitRating(2000, 45*time.Second)
	r.newLeader()
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.await("the cut", 10*time.Second, func() bool { return r.billed == 0 })
}

func TestAMachineThatNeverComesUpIsReplacedThoughTheCloudHasHiccups(t *testing.T) {
	t.Parallel()
	r := onEC2(t, settings(100, 500))
	r.change(edits.Edit{DemandQPS: new(700.0)})
	r.RunFor(time.Second)
	pool := r.leader().Config().Pool()
	dud := pool[slices.IndexFunc(pool, func(m store.Machine) bool { return m.Stage == store.Booting })].Name
	r.frozen[dud] = true
	for range 3 {
		r.RunFor(35 * time.Second)
		r.cloudNode.Pause()
		r.RunFor(5 * time.Second)
		r.cloudNode.Resume()
	}
	r.expect(r.live[dud] == "", "%s is still rented", dud)
}

// openRequest returns the request with a token, unless it is settled.
func openRequest(c *store.Config, token string) (r provider.Request, open bool) {
	i := slices.IndexFunc(c.Requests, func(r provider.Request) bool { return r.Token == token })
	if i < 0 {
		return r, false
	}
	return c.Requests[i], true
}
