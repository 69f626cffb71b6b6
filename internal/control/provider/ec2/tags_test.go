package ec2

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/ec2"
	"github.com/aws/aws-sdk-go-v2/service/ec2/types"
	"github.com/aws/smithy-go"

	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

func terminates(context.Context, *ec2.TerminateInstancesInput, ...func(*ec2.Options)) (*ec2.TerminateInstancesOutput, error) {
	return new(ec2.TerminateInstancesOutput), nil
}

func TestAnInstanceHasRoomForEveryTagBesideTheTemplates20(t *testing.T) {
	p, tags, marked := stubbed(t), map[string]int{}, make(chan struct{})
	p.api.CreateFleet = func(_ context.Context, in *ec2.CreateFleetInput, _ ...func(*ec2.Options)) (*ec2.CreateFleetOutput, error) {
		var ids []string
		for i := range *in.TargetCapacitySpecification.TotalTargetCapacity {
			ids = append(ids, fmt.Sprintf("i-%03d", i))
			tags[ids[i]] = 20 + len(in.TagSpecifications[0].Tags)
		}
		return &ec2.CreateFleetOutput{Instances: []types.CreateFleetInstance{{InstanceIds: ids}}}, nil
	}
	p.api.CreateTags = func(_ context.Context, in *ec2.CreateTagsInput, _ ...func(*ec2.Options)) (*ec2.CreateTagsOutput, error) {
		for _, id := range in.Resources {
			tags[id] += len(in.Tags)
		}
		if *in.Tags[0].Key == tagMark {
			close(marked)
		}
		return nil, nil
	}
	p.api.TerminateInstances = terminates
	await(t, func(done func(provider.Outcome, error)) { p.Launch(request("a", 60), node.Never, done) })
	p.Sign("shop:v7")
	await(t, func(done func([]string, error)) { p.Release([]string{"i-000"}, done) })
	<-marked
	if tags["i-000"] > 50 {
		t.Errorf("the instance has %d tags, and EC2 allows 50", tags["i-000"])
	}
}

func TestAMarkThatEC2RefusedIsLeftByTheNextRelease(t *testing.T) {
	p, tries := stubbed(t), make(chan struct{}, 1000)
	p.api.TerminateInstances = terminates
	p.api.CreateTags = func(context.Context, *ec2.CreateTagsInput, ...func(*ec2.Options)) (*ec2.CreateTagsOutput, error) {
		tries <- struct{}{}
		return nil, answer(400, "TagLimitExceeded")
	}
	p.remember([]provider.Instance{{ID: "i-1"}})
	p.Sign("shop:v7")
	for limit := time.Now().Add(time.Minute); len(tries) < 2; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("the mark was given up")
		}
		await(t, func(done func([]string, error)) { p.Release([]string{"i-1"}, done) })
	}
}

func TestATypeThatAZoneLacksIsSoldOutThere(t *testing.T) {
	for message, want := range map[string]provider.Error{
		"Your requested instance type (c5.large) is not supported in your requested Availability Zone (us-east-1e).": provider.ErrSoldOut,
		"The architecture of the image is not that of the instance type.":                                            provider.ErrInvalid,
	} {
		failures := []types.CreateFleetError{{ErrorCode: new("InsufficientInstanceCapacity")}, {ErrorCode: new("InvalidFleetConfiguration"), ErrorMessage: &message}}
		if got := refusal(failures); got != want {
			t.Errorf("%q is %q, not %q", message, got, want)
		}
	}
}

func TestATagWithAnIDWaitsForTheClustersName(t *testing.T) {
	p, filter := stubbed(t), ""
	p.opts.Cluster = "shop-{id}"
	p.api.DescribeInstances = func(_ context.Context, in *ec2.DescribeInstancesInput, _ ...func(*ec2.Options)) (*ec2.DescribeInstancesOutput, error) {
		filter = strings.Join(in.Filters[0].Values, ",")
		return new(ec2.DescribeInstancesOutput), nil
	}
	list := func(done func(provider.Page, error)) { p.List("", done) }
	if _, err := result(list); !errors.Is(err, errUnsigned) || filter != "" {
		t.Errorf("without a name, it listed %q: %v", filter, err)
	}
	p.Sign("k3x:v7")
	if _, err := result(list); err != nil || filter != "shop-k3x" {
		t.Errorf("it listed %q: %v", filter, err)
	}
	p.Sign("k3x:v8", "m9q")
	if _, err := result(list); err != nil || filter != "shop-k3x,shop-m9q" {
		t.Errorf("after a restore over another cluster, it listed %q: %v", filter, err)
	}
}

func TestAFleetThatRelease040BeganToNameGetsAllItsNames(t *testing.T) {
	const room = 25
	p, names := stubbed(t), map[string]map[string]bool{}
	f := fleet{since: time.Now()}
	for i := range 60 {
		id := fmt.Sprint("i-", i)
		f.Instances, names[id] = append(f.Instances, provider.Instance{ID: id}), map[string]bool{}
		for neighbor := 0; i < room && neighbor < room; neighbor++ {
			names[id][fmt.Sprint(tagMachine, "i-", neighbor)] = true
		}
	}
	p.api.CreateTags = func(_ context.Context, in *ec2.CreateTagsInput, _ ...func(*ec2.Options)) (*ec2.CreateTagsOutput, error) {
		after := maps.Clone(names)
		for _, id := range in.Resources {
			after[id] = maps.Clone(names[id])
			for _, tag := range in.Tags {
				after[id][*tag.Key] = true
			}
			if len(after[id]) > room {
				return nil, &smithy.GenericAPIError{Code: "TagLimitExceeded"}
			}
		}
		names = after
		return nil, nil
	}
	err := p.name(t.Context(), request("a", 60), &f)
	for id, has := range names {
		if err != nil || !has[tagMachine+id] {
			t.Fatalf("%s may lack its name: %v", id, err)
		}
	}
}
