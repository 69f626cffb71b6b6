package ec2

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/ec2"
	"github.com/aws/aws-sdk-go-v2/service/ec2/types"
	"github.com/aws/smithy-go"

	"larkspur/internal/control/provider"
)

const ownName, lostName = "0123456789ab", "ba9876543210"

// withAccount has a provider's listings show some instances, as far as their filter allows.
func withAccount(p *Provider, instances ...types.Instance) {
	p.api.DescribeInstances = func(_ context.Context, in *ec2.DescribeInstancesInput, _ ...func(*ec2.Options)) (*ec2.DescribeInstancesOutput, error) {
		shown := slices.DeleteFunc(slices.Clone(instances), func(i types.Instance) bool {
			return len(in.Filters) > 0 && !slices.Contains(in.Filters[0].Values, tagValue(i.Tags, tagCluster))
		})
		return &ec2.DescribeInstancesOutput{Reservations: []types.Reservation{{Instances: shown}}}, nil
	}
}

func taggedInstance(id, clusterTag, cluster string) types.Instance {
	return types.Instance{InstanceId: &id, Tags: []types.Tag{tag(tagCluster, clusterTag), tag(tagToken, cluster+":v3-0")}}
}

func TestAListingShowsJustWhatItsScopeCovers(t *testing.T) {
	p := stubbed(t)
	p.opts.Cluster = "shop-{id}"
	p.Sign(ownName + ":v7")
	withAccount(p, taggedInstance("own", "shop-"+ownName, ownName), taggedInstance("lost", "shop-"+lostName, lostName),
		taggedInstance("retagged", "eu", ownName), taggedInstance("neighbour", "eu", lostName), taggedInstance("alike", "shop-eu-"+lostName, lostName))
	for _, c := range []struct {
		scope provider.Scope
		want  []string
	}{
		{provider.Scope{Tags: []string{"shop-{id}"}}, []string{"own"}},
		{provider.Scope{Founding: true}, []string{"own", "lost"}},
		{provider.Scope{Predecessors: []string{lostName}}, []string{"own", "lost"}},
		{provider.Scope{Tags: []string{"eu"}}, []string{"own", "retagged"}},
		{provider.Scope{Restored: true}, []string{"own", "retagged as a predecessor's"}},
		{provider.Scope{Predecessors: []string{ownName + "@eu"}}, []string{"own", "retagged as a predecessor's"}},
	} {
		p.SetScope(c.scope)
		var got []string
		for _, i := range await(t, func(done func(provider.Page, error)) { p.List("", done) }).Instances {
			if i.Token == ownName+"@eu:v3-0" {
				i.ID += " as a predecessor's"
			}
			got = append(got, i.ID)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%+v shows %v, want %v", c.scope, got, c.want)
		}
	}
}

func TestAnInstanceThatHasEndedNeedsNoTags(t *testing.T) {
	p := stubbed(t)
	withAccount(p, types.Instance{InstanceId: new("i-1"), State: &types.InstanceState{Name: types.InstanceStateNameTerminated}},
		types.Instance{InstanceId: new("i-2"), State: &types.InstanceState{Name: types.InstanceStateNameRunning}})
	if ended := await(t, func(done func([]string, error)) { p.Release([]string{"i-1", "i-2"}, done) }); !slices.Equal(ended, []string{"i-1"}) {
		t.Errorf("%v have ended", ended)
	}
}

func TestADenialFreesOnlyAnInstanceThatCannotBeTooNewToList(t *testing.T) {
	p := stubbed(t)
	p.opts.ListLag = 20 * time.Minute
	p.Expect([]provider.Instance{{ID: "i-listed"}, {ID: "i-unlisted"}})
	withAccount(p, taggedInstance("i-listed", "shop", ownName))
	await(t, func(done func(provider.Page, error)) { p.List("", done) })
	withAccount(p)
	p.api.TerminateInstances = func(context.Context, *ec2.TerminateInstancesInput, ...func(*ec2.Options)) (*ec2.TerminateInstancesOutput, error) {
		return nil, &smithy.GenericAPIError{Code: "InvalidInstanceID.NotFound", Message: "i-listed and i-unlisted do not exist"}
	}
	for _, step := range []struct {
		passes time.Duration
		want   []string
	}{{0, nil}, {15 * time.Minute, nil}, {time.Hour, []string{"i-listed"}}, {maxUnlisted, []string{"i-unlisted"}}} {
		denied := p.Denied()
		for id := range denied {
			denied[id] += step.passes
		}
		p.ResumeDenied(denied)
		if ended := await(t, func(done func([]string, error)) { p.Release([]string{"i-listed", "i-unlisted"}, done) }); !slices.Equal(ended, step.want) {
			t.Errorf("after %v more, %v have ended", step.passes, ended)
		}
	}
}

func TestAReleaseMarksAnInstanceThatStays(t *testing.T) {
	p, marked := stubbed(t), make(chan []string, 2)
	p.api.TerminateInstances = terminates
	p.api.CreateTags = func(_ context.Context, in *ec2.CreateTagsInput, _ ...func(*ec2.Options)) (*ec2.CreateTagsOutput, error) {
		marked <- in.Resources
		return new(ec2.CreateTagsOutput), nil
	}
	p.Sign(ownName + ":v7")
	p.remember([]provider.Instance{{ID: "i-goes", Token: ownName + ":v3"}, {ID: "i-stays", Token: ownName + ":v3"}, {ID: "i-other", Token: lostName + ":v3"}})
	await(t, func(done func([]string, error)) { p.Release([]string{"i-goes"}, done) })
	var got []string
	for range 2 {
		select {
		case ids := <-marked:
			got = append(got, ids...)
		case <-time.After(time.Minute):
		}
	}
	slices.Sort(got)
	if !slices.Equal(got, []string{"i-goes", "i-stays"}) {
		t.Errorf("it marked %v", got)
	}
}

func TestOnlyClaimsUnderOnePatternShareAClientToken(t *testing.T) {
	tokenOf := func(pattern, cluster string, claim bool) string {
		p := stubbed(t)
		p.opts.Cluster = pattern
		p.Sign(cluster + ":v3")
		return p.clientToken(provider.Request{Token: cluster + ":v3-0", Claim: claim})
	}
	claim := tokenOf("shop-{id}", ownName, true)
	if claim != tokenOf("shop-{id}", lostName, true) {
		t.Error("two clusters' claims have different tokens")
	}
	if claim == tokenOf("eu-{id}", ownName, true) || claim == tokenOf("shop-{id}", ownName, false) {
		t.Error("another request has the claim's token")
	}
}
