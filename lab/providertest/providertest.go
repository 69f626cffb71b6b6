// Package providertest checks a provider.Provider against the contract that the controllers' accounting relies on.
//
// It calls as a controller does: it repeats a call that fails, and waits for listings to catch up. So the cloud under
// test may lag, lose replies and throttle.
package providertest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

// Cloud is one fresh account, without machines. A test that needs a function which is nil is skipped.
type Cloud struct {
	// Provider and Neighbor belong to two clusters that share the account.
	Provider, Neighbor provider.Provider
	// Post runs a function on the providers' node, and Wait lets time pass.
	Post func(func())
	Wait func(time.Duration)
	// Type is a spot type that can be launched with Price as its cap, and not with a tenth of that.
	Type  string
	Price catalog.Money
	// InstanceTypes are that type's, if the cloud goes by those.
	InstanceTypes []string
	// Many is a number of machines that can be launched, and that fill more than one page.
	Many int
	// MaxLag is the longest that a listing, a notice or a call without a reply can take to have its effect.
	MaxLag time.Duration
	// Running returns the names of the machines that are really running, those of both clusters.
	Running func() []string
	// SetCapacity lets only so many more machines of Type launch.
	SetCapacity func(machines int)
	// Reclaim announces the end of the only running instance, with two minutes of notice.
	Reclaim func(id string)
}

// Run runs each test of the contract on a cloud of its own.
func Run(t *testing.T, newCloud func(*testing.T) Cloud) {
	for name, test := range map[string]func(*caller){
		"a repeated request launches nothing more": repeats,
		"a token belongs to one request":           tokenReuse,
		"a partial fill is final":                  partialFill,
		"a launch above the cap is refused":        priceCap,
		"an unknown type is refused":               unknownType,
		"a withdrawal is final":                    withdrawal,
		"a release is confirmed and repeatable":    release,
		"pages show every instance":                pages,
		"other clusters are left alone":            sharedAccount,
		"a reclaim is announced":                   notice,
	} {
		t.Run(name, func(t *testing.T) { test(&caller{T: t, Cloud: newCloud(t)}) })
	}
}

func repeats(c *caller) {
	r := c.request("a", 3)
	first := c.launch(c.Provider, r)
	c.expect(len(first.Instances) == 3 && first.Refusal == "", "the outcome is %+v", first)
	for _, i := range first.Instances {
		asRequested := i.Token == r.Token && i.Type == r.Type && i.MaxPrice == r.MaxPrice
		c.expect(i.ID != "" && asRequested && !i.Ended, "an instance is %+v", i)
	}
	c.expectSame(c.launch(c.Provider, r), first)
	c.expectSame(c.withdraw(r), first)
	c.expectRunning("a-0", "a-1", "a-2")
	c.releaseAll(ids(first.Instances))
	c.expectSame(c.launch(c.Provider, r), first)
	c.expectRunning()
}

func tokenReuse(c *caller) {
	c.launch(c.Provider, c.request("a", 1))
	_, err := answered(c, func(done func(provider.Outcome, error)) { c.Provider.Launch(c.request("a", 2), node.Never, done) })
	c.expect(errors.Is(err, provider.ErrTokenReused), "the second request ended with %v", err)
	c.expectRunning("a-0")
}

func partialFill(c *caller) {
	if c.SetCapacity == nil {
		c.Skip("the cloud's capacity can't be set")
	}
	c.SetCapacity(2)
	r, late := c.request("a", 3), c.request("b", 1)
	first, refused := c.launch(c.Provider, r), c.launch(c.Provider, late)
	c.expect(len(first.Instances) == 2 && first.Refusal != "", "the first outcome is %+v", first)
	c.expect(len(refused.Instances) == 0 && refused.Refusal != "", "the second outcome is %+v", refused)
	c.expectRunning("a-0", "a-1")
	c.releaseAll(ids(first.Instances))
	c.expectSame(c.launch(c.Provider, r), first)
	c.expectSame(c.launch(c.Provider, late), refused)
	c.expectRunning()
}

func priceCap(c *caller) {
	r := c.request("a", 1)
	r.MaxPrice /= 10
	c.expectSame(c.launch(c.Provider, r), provider.Outcome{Refusal: provider.ErrPrice})
	c.expectRunning()
}

func unknownType(c *caller) {
	r := c.request("a", 1)
	r.Type, r.InstanceTypes = "no-such-type", nil
	terms := must(c, func(done func(provider.Page, error)) { c.Provider.List("", done) }).Terms
	if terms.ByInstanceType { // it can't tell what an earlier copy had, so it has no outcome to give
		_, err := answered(c, func(done func(provider.Outcome, error)) { c.Provider.Launch(r, node.Never, done) })
		c.expect(errors.Is(err, provider.ErrRejected), "the launch ended with %v", err)
	} else {
		c.expectSame(c.launch(c.Provider, r), provider.Outcome{Refusal: provider.ErrUnknownType})
	}
	c.expectRunning()
	c.expect(terms.Sells(&catalog.Type{Name: c.Type, InstanceTypes: c.InstanceTypes}) && !terms.Sells(&catalog.Type{Name: r.Type}), "the terms are %+v", terms)
}

func withdrawal(c *caller) {
	r := c.request("a", 1)
	outcome := c.withdraw(r)
	c.expectSame(c.launch(c.Provider, r), outcome)
	if outcome.Refusal == provider.ErrWithdrawn {
		c.expectRunning()
	} else {
		c.expectRunning("a-0")
	}
}

func release(c *caller) {
	launched := ids(c.launch(c.Provider, c.request("a", 3)).Instances)
	c.releaseAll(launched[1:2])
	c.releaseAll(launched[1:2])
	c.expectRunning("a-0", "a-2")
	for _, i := range c.list(c.Provider) {
		c.expect(i.Ended == (i.ID == launched[1]), "after the lag, the listing has %+v", i)
	}
}

func pages(c *caller) {
	r := c.request("a", c.Many)
	launched := ids(c.launch(c.Provider, r).Instances)
	c.Wait(c.MaxLag)
	first := must(c, func(done func(provider.Page, error)) { c.Provider.List("", done) })
	listed := c.list(c.Provider)
	c.expect(first.Next != "" && len(launched) == c.Many, "%d machines were launched, and the second page is %q", len(launched), first.Next)
	c.expect(slices.Equal(slices.Sorted(slices.Values(ids(listed))), slices.Sorted(slices.Values(launched))), "%d of %d are listed", len(listed), c.Many)
	for _, i := range listed {
		asRequested := i.Token == r.Token && i.Type == r.Type && i.MaxPrice == r.MaxPrice
		c.expect(asRequested && i.Age >= 0, "an instance is listed as %+v", i)
	}
}

func sharedAccount(c *caller) {
	theirs, ours := c.request("b", 1), c.request("a", 1)
	ours.Token = theirs.Token
	foreign, own := ids(c.launch(c.Neighbor, theirs).Instances), ids(c.launch(c.Provider, ours).Instances)
	ended, _ := answered(c, func(done func([]string, error)) { c.Provider.Release(foreign, done) })
	c.expect(len(ended) == 0, "another cluster's %v was reported as ended", ended)
	c.expectRunning("a-0", "b-0")
	listed := ids(c.list(c.Provider))
	c.expect(slices.Equal(listed, own), "the listing has %v, and the cluster has %v", listed, own)
}

func notice(c *caller) {
	if c.Reclaim == nil {
		c.Skip("the cloud can't be made to reclaim")
	}
	notices := make(chan provider.Notice, 1)
	c.Post(func() {
		c.Provider.Watch(func(n provider.Notice) {
			if len(notices) == 0 {
				notices <- n
			}
		})
	})
	id := c.launch(c.Provider, c.request("a", 1)).Instances[0].ID
	c.Reclaim(id)
	n := receive(c, notices)
	c.expect(n.ID == id && n.Left > time.Minute && n.Left <= 2*time.Minute, "the notice is %+v", n)
}

func ids(instances []provider.Instance) (ids []string) {
	for _, i := range instances {
		ids = append(ids, i.ID)
	}
	return ids
}

const (
	// A call gets callTimeout to end. One that fails is repeated after retryAfter, up to maxTries times.
	callTimeout, retryAfter = 30 * time.Second, 100 * time.Millisecond
	maxTries                = 100
	// pollEvery is how often the test looks for a call's end.
	pollEvery = 5 * time.Millisecond
)

// caller makes a test's calls, one at a time.
type caller struct {
	*testing.T
	Cloud
}

func (c *caller) expect(ok bool, format string, args ...any) {
	c.Helper()
	if !ok {
		c.Fatalf(format, args...)
	}
}

func (c *caller) expectSame(got, want provider.Outcome) {
	c.Helper()
	c.expect(slices.Equal(ids(got.Instances), ids(want.Instances)) && got.Refusal == want.Refusal, "the outcome is %+v, not %+v", got, want)
}

// expectRunning checks the truth once every late call has had its effect.
func (c *caller) expectRunning(names ...string) {
	c.Helper()
	c.Wait(c.MaxLag)
	running := slices.Sorted(slices.Values(c.Running()))
	c.expect(slices.Equal(running, names), "%v are running, not %v", running, names)
}

func (c *caller) request(token string, machines int) provider.Request {
	r := provider.Request{Token: token, Version: 1, Type: c.Type, InstanceTypes: c.InstanceTypes, Spot: true, MaxPrice: c.Price}
	for i := range machines {
		r.Machines = append(r.Machines, provider.Machine{Name: fmt.Sprint(token, "-", i), Seat: i})
	}
	return r
}

func (c *caller) launch(p provider.Provider, r provider.Request) provider.Outcome {
	c.Helper()
	return must(c, func(done func(provider.Outcome, error)) { p.Launch(r, node.Never, done) })
}

func (c *caller) withdraw(r provider.Request) provider.Outcome {
	c.Helper()
	return must(c, func(done func(provider.Outcome, error)) { c.Provider.Withdraw(r, done) })
}

func (c *caller) releaseAll(left []string) {
	c.Helper()
	for try := 0; len(left) > 0; try++ {
		c.expect(try < maxTries, "the end of %v was never confirmed", left)
		ended := must(c, func(done func([]string, error)) { c.Provider.Release(left, done) })
		left = slices.DeleteFunc(slices.Clone(left), func(id string) bool { return slices.Contains(ended, id) })
		c.Wait(retryAfter)
	}
}

func (c *caller) list(p provider.Provider) (all []provider.Instance) {
	c.Helper()
	for name := ""; ; {
		page := must(c, func(done func(provider.Page, error)) { p.List(name, done) })
		all, name = append(all, page.Instances...), page.Next
		if name == "" {
			return all
		}
	}
}

// must returns the result of a call that has to succeed.
func must[T any](c *caller, call func(done func(T, error))) T {
	c.Helper()
	got, err := answered(c, call)
	c.expect(err == nil, "a call failed: %v", err)
	return got
}

// answered repeats a call until the cloud neither ignores nor throttles it.
func answered[T any](c *caller, call func(done func(T, error))) (T, error) {
	c.Helper()
	type result struct {
		value T
		err   error
	}
	for try := 1; ; try++ {
		results := make(chan result, 1)
		c.Post(func() {
			inside := true
			call(func(value T, err error) {
				if inside {
					err = errors.New("done was called inside the call")
				}
				results <- result{value, err}
			})
			inside = false
		})
		r := receive(c, results)
		if try == maxTries || (!errors.Is(r.err, provider.ErrNoReply) && !errors.Is(r.err, provider.ErrThrottled)) {
			return r.value, r.err
		}
		c.Wait(retryAfter)
	}
}

func receive[T any](c *caller, from chan T) T {
	c.Helper()
	for waited := time.Duration(0); len(from) == 0; waited += pollEvery {
		c.expect(waited < callTimeout+c.MaxLag, "nothing came from the provider in %v", waited)
		c.Wait(pollEvery)
	}
	return <-from
}
