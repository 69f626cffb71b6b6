package ec2

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/ec2"
	"github.com/aws/aws-sdk-go-v2/service/ec2/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"

	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
	"larkspur/lab/ec2proxy"
)

// stubbed returns a provider whose endpoint is a closed port, for a test that sets its actions.
func stubbed(t *testing.T) *Provider {
	return newProvider(t, newLoop(t), &ec2proxy.Proxy{URL: "http://127.0.0.1:1"}, "shop")
}

func answer(status int, code string) error {
	return &awshttp.ResponseError{ResponseError: &smithyhttp.ResponseError{
		Response: &smithyhttp.Response{Response: &http.Response{StatusCode: status}}, Err: &smithy.GenericAPIError{Code: code},
	}}
}

func result[T any](call func(done func(T, error))) (value T, err error) {
	failure := make(chan error)
	call(func(got T, err error) {
		value = got
		failure <- err
	})
	err = <-failure
	return value, err
}

func launchesOne(context.Context, *ec2.CreateFleetInput, ...func(*ec2.Options)) (*ec2.CreateFleetOutput, error) {
	return &ec2.CreateFleetOutput{Instances: []types.CreateFleetInstance{{InstanceIds: []string{"i-1"}}}}, nil
}

func TestOnlyALaunchThatEC2TurnedDownIsCalledRejected(t *testing.T) {
	for name, c := range map[string]struct {
		fleet, tags error
		rejected    bool
	}{
		"a bad value":              {answer(400, "InvalidParameterValue"), nil, true},
		"a throttle":               {answer(503, "RequestLimitExceeded"), nil, true},
		"a server error":           {answer(500, "InternalError"), nil, false},
		"no reply":                 {context.DeadlineExceeded, nil, false},
		"naming that is denied":    {nil, answer(403, "UnauthorizedOperation"), false},
		"naming that is throttled": {nil, answer(503, "RequestLimitExceeded"), false},
	} {
		p := stubbed(t)
		p.api.CreateFleet = launchesOne
		if c.fleet != nil {
			p.api.CreateFleet = func(context.Context, *ec2.CreateFleetInput, ...func(*ec2.Options)) (*ec2.CreateFleetOutput, error) {
				return nil, c.fleet
			}
		}
		p.api.CreateTags = func(context.Context, *ec2.CreateTagsInput, ...func(*ec2.Options)) (*ec2.CreateTagsOutput, error) {
			return nil, c.tags
		}
		_, err := result(func(done func(provider.Outcome, error)) { p.Launch(request("a", 1), node.Never, done) })
		if err == nil || errors.Is(err, provider.ErrRejected) != c.rejected {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheInstancesOfAWithdrawnRequestAreNamedOnceEC2KnowsThem(t *testing.T) {
	p, named := stubbed(t), make(chan string, 1)
	var tries atomic.Int32
	p.api.CreateFleet = launchesOne
	p.api.CreateTags = func(_ context.Context, in *ec2.CreateTagsInput, _ ...func(*ec2.Options)) (*ec2.CreateTagsOutput, error) {
		if tries.Add(1) == 1 {
			return nil, answer(400, "InvalidInstanceID.NotFound")
		}
		named <- tagValue(in.Tags, tagMachine+"i-1")
		return new(ec2.CreateTagsOutput), nil
	}
	await(t, func(done func(provider.Outcome, error)) { p.Withdraw(request("a", 1), done) })
	select {
	case name := <-named:
		if name != "0 a-0" {
			t.Errorf("the name is %q", name)
		}
	case <-time.After(2 * time.Minute):
		t.Error("the instance got no name")
	}
}

// In a zone's outage EC2 fails every question that names no instances. It has also forgotten one, and so denies the
// permission to end it.
func TestReleasesWorkInAZonesOutageAndForAForgottenInstance(t *testing.T) {
	p := stubbed(t)
	p.remember([]provider.Instance{{ID: "i-forgotten"}})
	p.api.DescribeInstances = func(_ context.Context, in *ec2.DescribeInstancesInput, _ ...func(*ec2.Options)) (*ec2.DescribeInstancesOutput, error) {
		switch {
		case len(in.InstanceIds) == 0:
			return nil, answer(503, "Unavailable")
		case slices.Contains(in.InstanceIds, "i-forgotten"):
			return nil, answer(400, "InvalidInstanceID.NotFound")
		}
		well := types.Instance{InstanceId: &in.InstanceIds[0], Tags: []types.Tag{tag(tagCluster, "shop")}}
		return &ec2.DescribeInstancesOutput{Reservations: []types.Reservation{{Instances: []types.Instance{well}}}}, nil
	}
	p.api.TerminateInstances = func(_ context.Context, in *ec2.TerminateInstancesInput, _ ...func(*ec2.Options)) (*ec2.TerminateInstancesOutput, error) {
		if slices.Contains(in.InstanceIds, "i-forgotten") {
			return nil, answer(403, "UnauthorizedOperation")
		}
		ended := types.InstanceStateChange{InstanceId: &in.InstanceIds[0], CurrentState: &types.InstanceState{Name: types.InstanceStateNameShuttingDown}}
		return &ec2.TerminateInstancesOutput{TerminatingInstances: []types.InstanceStateChange{ended}}, nil
	}
	release := func(id string) bool {
		ended, _ := result(func(done func([]string, error)) { p.Release([]string{id}, done) })
		return len(ended) == 1
	}
	await(t, func(done func(any, error)) { p.Ping(func(err error) { done(nil, err) }, "i-well") })
	if !release("i-well") {
		t.Error("an instance in another zone wasn't ended")
	}
	for range 2 {
		if release("i-forgotten") {
			t.Error("an instance that may be too new counts as ended")
		}
	}
	for id := range p.missingSince {
		p.missingSince[id] = time.Now().Add(-maxLag)
	}
	if !release("i-forgotten") {
		t.Error("the forgotten instance is held for ever")
	}
}

func TestAnInstancesBillBeginsNoSoonerThanItIsSeenToRun(t *testing.T) {
	p := stubbed(t)
	p.api.CreateFleet = launchesOne
	p.api.CreateTags = func(context.Context, *ec2.CreateTagsInput, ...func(*ec2.Options)) (*ec2.CreateTagsOutput, error) {
		return new(ec2.CreateTagsOutput), nil
	}
	if out := await(t, func(done func(provider.Outcome, error)) { p.Launch(request("a", 1), node.Never, done) }); !out.Instances[0].Pending {
		t.Error("a launch alone begins the bill")
	}
	for state, pending := range map[types.InstanceStateName]bool{types.InstanceStateNamePending: true, types.InstanceStateNameRunning: false} {
		i := types.Instance{InstanceId: new("i-1"), Tags: []types.Tag{tag(tagCluster, "shop")}, State: &types.InstanceState{Name: state}}
		if got := p.read(&ec2.DescribeInstancesOutput{Reservations: []types.Reservation{{Instances: []types.Instance{i}}}}); got[0].Pending != pending {
			t.Errorf("one that is %s is %+v", state, got)
		}
	}
}

func TestAnotherControllerCarriesOnTheWaitForAForgottenInstance(t *testing.T) {
	p := stubbed(t)
	p.ResumeDenied(map[string]time.Duration{"i-old": maxLag, "i-new": time.Minute})
	if ended := p.purged([]string{"i-old", "i-new"}); !slices.Equal(ended, []string{"i-old"}) || p.Denied()["i-new"] < time.Minute {
		t.Errorf("%v have ended, and %v wait", ended, p.Denied())
	}
}

// The last release could save a machine that was never launched as draining, and such a one has only its name.
func TestWhatIsNoInstancesIDHasEnded(t *testing.T) {
	p := stubbed(t)
	p.api.DescribeInstances = func(context.Context, *ec2.DescribeInstancesInput, ...func(*ec2.Options)) (*ec2.DescribeInstancesOutput, error) {
		return nil, answer(400, "InvalidInstanceID.Malformed")
	}
	ended, _ := result(func(done func([]string, error)) { p.Release([]string{"i-1", "m7-0-c6f6"}, done) })
	if !slices.Equal(ended, []string{"m7-0-c6f6"}) {
		t.Errorf("%q have ended", ended)
	}
}
