package ec2

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/ec2"
	"github.com/aws/aws-sdk-go-v2/service/ec2/types"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
	"larkspur/lab/ec2proxy"
	"larkspur/lab/providertest"
)

const price = catalog.Dollar / 10

var instanceTypes = []string{"r5n.large", "r5.large"}

func newLoop(t *testing.T) *netloop.Loop {
	loop, err := netloop.New(netloop.Options{Self: node.Peer{Role: node.Controller, Name: "caller"}, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error)
	go func() { ended <- loop.Run(t.Context()) }()
	t.Cleanup(func() {
		if err := <-ended; err != nil && !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
		loop.Close()
	})
	return loop
}

func newProvider(t *testing.T, loop *netloop.Loop, proxy *ec2proxy.Proxy, cluster string) *Provider {
	proxy.Setenv(t)
	p, err := New(t.Context(), loop, Options{Cluster: cluster, Template: ec2proxy.Template, TemplateVersion: "$Default", Queue: proxy.Queue})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// names asks each running instance who it is.
func names(t *testing.T, proxy *ec2proxy.Proxy) (names []string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, url := range proxy.Running() {
		id, err := ReadIdentity(ctx, url)
		if err != nil || id.Type != "box" || !strings.HasSuffix(id.Name, fmt.Sprint("-", id.Seat)) {
			t.Fatalf("an instance is %+v: %v", id, err)
		}
		names = append(names, id.Name)
	}
	return names
}

func TestContract(t *testing.T) {
	moto := ec2proxy.StartMoto(t)
	for name, habits := range map[string]ec2proxy.Options{
		"prompt":     {},
		"unreliable": {Lag: 200 * time.Millisecond, ThrottledShare: 0.25, LostShare: 0.25},
		"terse":      {BareRepeats: true, LostShare: 0.25},
	} {
		t.Run(name, func(t *testing.T) {
			providertest.Run(t, func(t *testing.T) providertest.Cloud {
				habits.SpotPrice, habits.PageSize, habits.Seed = price.USD()/2, 5, uint64(len(t.Name()))
				loop, proxy := newLoop(t), moto.NewProxy(t, habits)
				return providertest.Cloud{
					Provider: newProvider(t, loop, proxy, rand.Text()), Neighbor: newProvider(t, loop, proxy, rand.Text()),
					Post: loop.Post, Wait: time.Sleep, Type: "box", InstanceTypes: instanceTypes, Price: price, Many: 12, MaxLag: habits.Lag,
					Running: func() []string { return names(t, proxy) }, SetCapacity: proxy.SetCapacity, Reclaim: proxy.Warn,
				}
			})
		})
	}
}

// await makes one call, which must succeed.
func await[T any](t *testing.T, call func(done func(T, error))) (result T) {
	t.Helper()
	failure := make(chan error)
	call(func(got T, err error) {
		result = got
		failure <- err
	})
	if err := <-failure; err != nil {
		t.Fatal(err)
	}
	return result
}

func request(token string, machines int) provider.Request {
	r := provider.Request{Token: token, Type: "box", InstanceTypes: instanceTypes, MaxPrice: price}
	for i := range machines {
		r.Machines = append(r.Machines, provider.Machine{Name: fmt.Sprint(token, "-", i), Seat: i})
	}
	return r
}

func TestBeyondTheContract(t *testing.T) {
	moto := ec2proxy.StartMoto(t)
	release := func(t *testing.T, p *Provider, ids ...string) []string {
		return await(t, func(done func([]string, error)) { p.Release(ids, done) })
	}

	t.Run("a new leader releases a large on-demand fleet, and an ID that EC2 has purged", func(t *testing.T) {
		const purged = "i-0123456789abcdef0"
		loop, proxy, cluster := newLoop(t), moto.NewProxy(t, ec2proxy.Options{}), rand.Text()
		first, next := newProvider(t, loop, proxy, cluster), newProvider(t, loop, proxy, cluster)
		out := await(t, func(done func(provider.Outcome, error)) {
			first.Launch(request("a", 2*namesPerCall+1), node.Never, done)
		})
		ids := []string{purged}
		for i, got := range out.Instances {
			ids = append(ids, got.ID)
			if id, err := ReadIdentity(t.Context(), proxy.Running()[got.ID]); err != nil || id.Seat != i {
				t.Fatalf("instance %d is %+v: %v", i, id, err)
			}
		}
		if ended := release(t, next, ids...); len(ended) != 2*namesPerCall+1 || slices.Contains(ended, purged) || len(proxy.Running()) > 0 {
			t.Fatalf("%v ended, and %v run", ended, proxy.Running())
		}
		next.missingSince[purged] = time.Now().Add(-maxLag)
		if ended := release(t, next, purged); len(ended) != 1 {
			t.Error("the purged instance is held for ever")
		}
	})

	t.Run("a type with a zone is launched there", func(t *testing.T) {
		p := newProvider(t, newLoop(t), moto.NewProxy(t, ec2proxy.Options{}), rand.Text())
		p.opts.Subnets = moto.Subnets
		r := request("a", 1)
		r.Zone, r.InstanceTypes = "us-east-1c", []string{"r5.large"}
		await(t, func(done func(provider.Outcome, error)) { p.Launch(r, node.Never, done) })
		if page := await(t, func(done func(provider.Page, error)) { p.List("", done) }); len(page.Instances) != 1 || page.Instances[0].Zone != "us-east-1c" {
			t.Errorf("the listing has %+v", page.Instances)
		}
	})

	t.Run("a protected instance holds up no other, and an instance hears its own notice", func(t *testing.T) {
		proxy := moto.NewProxy(t, ec2proxy.Options{})
		p := newProvider(t, newLoop(t), proxy, rand.Text())
		out := await(t, func(done func(provider.Outcome, error)) { p.Launch(request("a", 2), node.Never, done) })
		protected, other := out.Instances[0].ID, out.Instances[1].ID
		proxy.Protect(protected)
		ended, err := p.forEach(t.Context(), []string{protected, other}, p.terminate)
		if !slices.Equal(ended, []string{other}) || err == nil || !strings.Contains(err.Error(), protected) {
			t.Errorf("%v ended: %v", ended, err)
		}
		_, err = result(func(done func([]string, error)) { p.Release([]string{protected}, done) })
		if refusal, refused := errors.AsType[*provider.ProtectedError](err); !refused || !slices.Equal(refusal.IDs, []string{protected}) {
			t.Errorf("its release ended with %#v", err)
		}

		proxy.Warn(protected)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var left time.Duration
		WatchReclaim(ctx, proxy.Running()[protected], func(d time.Duration) { left = d })
		if left < time.Minute || left > spotNotice {
			t.Errorf("%v is left", left)
		}
	})

	t.Run("an instance that is too new blocks neither a withdrawal nor a release", func(t *testing.T) {
		const lag = 2 * time.Second
		proxy := moto.NewProxy(t, ec2proxy.Options{Lag: lag})
		p := newProvider(t, newLoop(t), proxy, rand.Text())
		withdraw := func(token string) string {
			return await(t, func(done func(provider.Outcome, error)) { p.Withdraw(request(token, 1), done) }).Instances[0].ID
		}
		for wasTooNew := false; !wasTooNew; { // a stall can age it
			old := withdraw(rand.Text())
			time.Sleep(lag)
			began := time.Now()
			ended := release(t, p, withdraw(rand.Text()), old)
			wasTooNew = time.Since(began) < lag
			if !slices.Contains(ended, old) || (wasTooNew && len(ended) > 1) {
				t.Fatalf("%v ended, not %s", ended, old)
			}
		}
	})
}

func TestBadOptionsAreRefused(t *testing.T) {
	(&ec2proxy.Proxy{URL: "http://127.0.0.1:1"}).Setenv(t)
	_, badTag := New(t.Context(), nil, Options{Cluster: "shop*"})
	only := func(t catalog.Type) *catalog.Catalog { return &catalog.Catalog{Types: []catalog.Type{t}} }
	for want, err := range map[string]error{
		"cluster's tag":  badTag,
		"given as b=ID":  (&Options{Subnets: []string{"a=1", "2"}}).Check(only(catalog.Type{Zone: "b", InstanceTypes: []string{"x"}})),
		"instance_types": new(Options).Check(only(catalog.Type{Name: "box"})),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestWhereAFleetMayLaunch(t *testing.T) {
	for _, c := range []struct{ subnets, zone, want string }{
		{"a east=b", "", "x:a: x:b: y:a: y:b:"},
		{"far-east=a east=b", "east", "x:b: y:b:"},
		{"", "east", "x::east y::east"},
	} {
		p, r := &Provider{opts: Options{Subnets: strings.Fields(c.subnets)}}, request("a", 1)
		r.Spot, r.InstanceTypes, r.Zone = true, []string{"x", "y"}, c.zone
		var pools []string
		for _, o := range p.fleetInput(r).LaunchTemplateConfigs[0].Overrides {
			pools = append(pools, fmt.Sprint(o.InstanceType, ":", aws.ToString(o.SubnetId), ":", aws.ToString(o.AvailabilityZone)))
			if *o.MaxPrice != "0.1" {
				t.Errorf("the cap is %s", *o.MaxPrice)
			}
		}
		if got := strings.Join(pools, " "); got != c.want {
			t.Errorf("%+v: the pools are %s", c, got)
		}
	}
}

func TestMachinesBeyondOneFleetAreAskedForAgain(t *testing.T) {
	p := new(Provider)
	p.api.CreateFleet = func(_ context.Context, in *ec2.CreateFleetInput, _ ...func(*ec2.Options)) (*ec2.CreateFleetOutput, error) {
		ids := make([]string, *in.TargetCapacitySpecification.TotalTargetCapacity)
		return &ec2.CreateFleetOutput{Instances: []types.CreateFleetInstance{{InstanceIds: ids}}}, nil
	}
	if out, err := p.createFleet(t.Context(), request("a", 12_000)); err != nil || len(out.Instances) != maxFleet || out.Refusal != provider.ErrThrottled {
		t.Errorf("%d instances, %q, %v", len(out.Instances), out.Refusal, err)
	}
}

func TestRefusals(t *testing.T) {
	for codes, want := range map[string]provider.Error{
		"": provider.ErrSoldOut, "UnfulfillableCapacity": provider.ErrSoldOut, "VcpuLimitExceeded": provider.ErrQuota,
		"InsufficientInstanceCapacity UnauthorizedOperation": provider.ErrInvalid, "InternalError": provider.ErrFault,
		"MaxSpotInstanceCountExceeded": provider.ErrQuota, "RequestLimitExceeded SpotMaxPriceTooLow": provider.ErrThrottled,
	} {
		var failures []types.CreateFleetError
		for code := range strings.FieldsSeq(codes) {
			failures = append(failures, types.CreateFleetError{ErrorCode: &code})
		}
		if got := refusal(failures); got != want {
			t.Errorf("%q is %q, not %q", codes, got, want)
		}
	}
}

func TestALargeMembershipFitsInATag(t *testing.T) {
	m := config.Membership{Dispatchers: slices.Repeat([]config.Dispatcher{{Addr: "10.100.100.100:7000"}}, 64)}
	if list := addresses(m); len(list) > maxTagValue || len(strings.Fields(list)) != 12 {
		t.Errorf("the tag is %q", list)
	}
}

func FuzzReadNotice(f *testing.F) {
	f.Add(`{"detail-type": "EC2 Spot Instance Interruption Warning", "time": "2026-01-01T00:00:00Z", "detail": {"instance-id": "i-1"}}`)
	f.Fuzz(func(t *testing.T, body string) {
		if n, ok := readNotice(body, time.Date(2026, 1, 1, 0, 0, 30, 0, time.UTC)); ok && (n.ID == "" || n.Left < 0 || n.Left > spotNotice) {
			t.Errorf("the notice is %+v", n)
		}
	})
}
