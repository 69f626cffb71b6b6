package ec2

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/ec2"
	"github.com/aws/aws-sdk-go-v2/service/ec2/types"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/provider"
)

// EC2's bounds on the instances in a page.
const minPage, maxPage = 5, 1000

// List implements provider.Provider.
func (p *Provider) List(page string, done func(provider.Page, error)) {
	call(p, callTimeout, func(ctx context.Context) (provider.Page, error) {
		in := p.listInput(maxPage)
		if page != "" {
			in.NextToken = &page
		}
		reply, err := p.api.DescribeInstances(ctx, in)
		if err != nil {
			return provider.Page{}, err
		}
		return provider.Page{Instances: p.read(reply), Next: aws.ToString(reply.NextToken), Terms: p.terms}, nil
	}, done)
}

// Ping implements provider.Provider.
func (p *Provider) Ping(done func(error), ids ...string) {
	in := p.listInput(minPage)
	if len(ids) > 0 {
		in = &ec2.DescribeInstancesInput{InstanceIds: slices.Clone(ids)}
	}
	call(p, pingTimeout, func(ctx context.Context) (_ any, err error) {
		_, err = p.api.DescribeInstances(ctx, in)
		if notFound(err) {
			err = nil
		}
		return nil, err
	}, func(_ any, err error) { done(err) })
}

func (p *Provider) listInput(size int32) *ec2.DescribeInstancesInput {
	return &ec2.DescribeInstancesInput{MaxResults: &size, Filters: new(p.view()).filters()}
}

// read returns the cluster's instances in a reply, and remembers them.
func (p *Provider) read(reply *ec2.DescribeInstancesOutput) (instances []provider.Instance) {
	now, dated := middleware.GetServerTime(reply.ResultMetadata) // this host's clock may be ahead of EC2's
	shown := p.view()
	for _, reservation := range reply.Reservations {
		for _, i := range reservation.Instances {
			token, inView := shown.token(i.Tags)
			if !inView {
				continue
			}
			price, _ := strconv.ParseUint(tagValue(i.Tags, tagMaxPrice), 10, 40) // 0 if someone removed the tag
			got := provider.Instance{ID: aws.ToString(i.InstanceId), Token: token, MaxPrice: catalog.Money(price), Ended: hasEnded(i.State)}
			got.Mark = cmp.Or(tagValue(i.Tags, tagMark), tagValue(i.Tags, tagReleased))
			plain, runs := catalog.Untagged(tagValue(i.Tags, tagType))
			got.Type, got.Runs = plain, catalog.ParseModelID(runs)
			got.Machine, _ = readMachine(tagValue(i.Tags, tagMachine+got.ID)) // it has none until it is named
			if i.Placement != nil {
				got.Zone = aws.ToString(i.Placement.AvailabilityZone)
			}
			// The bill begins once an instance runs, and EC2 says only when it was launched.
			got.Pending = i.State == nil || i.State.Name == types.InstanceStateNamePending
			if dated && i.LaunchTime != nil {
				got.Age = max(0, now.Sub(*i.LaunchTime)-maxPending)
			}
			instances = append(instances, got)
		}
	}
	p.remember(instances)
	return instances
}

// hasEnded reports whether billing has stopped for good. A stopped instance could be started again.
func hasEnded(s *types.InstanceState) bool {
	return s != nil && (s.Name == types.InstanceStateNameShuttingDown || s.Name == types.InstanceStateNameTerminated)
}

// remember notes that instances exist, and are the cluster's.
func (p *Provider) remember(instances []provider.Instance) {
	p.mu.Lock()
	defer p.mu.Unlock()
	cluster, _, _ := strings.Cut(p.mark, ":")
	for _, i := range instances {
		delete(p.missingSince, i.ID)
		p.ours[i.ID] = true
		if _, known := p.launched[i.ID]; !known && strings.HasPrefix(i.Token, cluster+":") {
			p.launched[i.ID] = true
		}
		if i.Ended {
			delete(p.ours, i.ID)
			delete(p.launched, i.ID)
		}
	}
}
