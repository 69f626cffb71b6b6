package ec2

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/ec2"
	"github.com/aws/aws-sdk-go-v2/service/ec2/types"
	"github.com/aws/smithy-go"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/provider"
)

const (
	// namesPerCall is how many instances one CreateTags names. The call gives all of them the same tags, so each gets its
	// neighbors' names too.
	namesPerCall = maxTags - templateTags - ownTags
	// maxFleet is the most instances in one fleet, which is all that EC2's default rate limit lets start at once. EC2
	// rejects a fleet of over 10,000, and a rejected call would be repeated for ever.
	maxFleet = 1000
	// namingRetry is the time between tries at naming the instances of a withdrawn request.
	namingRetry = time.Second
	// minSpotCap is the highest spot cap that EC2 rejects.
	minSpotCap = catalog.Dollar / 1000
)

// fleet is a request's outcome, and the progress in telling its instances their names.
type fleet struct {
	provider.Outcome
	named int       // instances, from the first
	since time.Time // when this controller learned the outcome
}

// Launch implements provider.Provider. It returns the outcome once every instance has its name, so that the next leader
// finishes the naming if this one can't. If that takes over maxLag it returns the outcome anyway, and the controller
// replaces the machines that never attach.
func (p *Provider) Launch(r provider.Request, _ time.Duration, done func(provider.Outcome, error)) {
	call(p, launchTimeout, func(ctx context.Context) (provider.Outcome, error) {
		f, err := p.fleetOf(ctx, r)
		if err != nil {
			return provider.Outcome{}, err
		}
		err = p.name(ctx, r, &f)
		if err == nil {
			return f.Outcome, nil
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.unnamed[r.Token] = f
		if answer, answered := errors.AsType[smithy.APIError](err); answered { // EC2 has launched, so the request must not be given up
			err = fmt.Errorf("%w: EC2 can't tag the new instances yet: %s", provider.ErrThrottled, answer.ErrorCode())
		}
		return provider.Outcome{}, err
	}, done)
}

// Withdraw implements provider.Provider. EC2 can't cancel a token, so it launches. A budget cut is waiting for the
// instances' IDs, and may keep some of them, so they are named afterwards.
func (p *Provider) Withdraw(r provider.Request, done func(provider.Outcome, error)) {
	call(p, launchTimeout, func(ctx context.Context) (provider.Outcome, error) {
		f, err := p.fleetOf(ctx, r)
		if err == nil {
			go p.keepNaming(r, f)
		}
		return f.Outcome, err
	}, done)
}

func (p *Provider) keepNaming(r provider.Request, f fleet) {
	for p.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(p.ctx, launchTimeout)
		err := p.name(ctx, r, &f)
		cancel()
		if err == nil {
			return
		}
		pause(p.ctx, namingRetry)
	}
}

// fleetOf takes a request's fleet from those that are still to be named, or else asks EC2 for it.
func (p *Provider) fleetOf(ctx context.Context, r provider.Request) (_ fleet, err error) {
	p.mu.Lock()
	f, resumed := p.unnamed[r.Token]
	delete(p.unnamed, r.Token)
	p.mu.Unlock()
	if !resumed {
		f.Outcome, err = p.createFleet(ctx, r)
		f.since = time.Now()
		p.remember(f.Instances)
	}
	return f, err
}

// createFleet returns the outcome that EC2 keeps under the request's token. A failed call is never a refusal, whatever
// its code, because an earlier copy of it may have launched.
func (p *Provider) createFleet(ctx context.Context, r provider.Request) (provider.Outcome, error) {
	switch {
	case len(r.InstanceTypes) == 0:
		return provider.Outcome{}, fmt.Errorf("%w: type %s has no instance_types at the saved price", provider.ErrRejected, r.Type)
	case r.Spot && r.MaxPrice <= minSpotCap:
		return provider.Outcome{Refusal: provider.ErrPrice}, nil
	}
	in := p.fleetInput(r)
	reply, err := p.api.CreateFleet(ctx, in)
	if hadNoEffect(err) {
		err = fmt.Errorf("%w: %w", provider.ErrRejected, classify(err))
	}
	if err != nil {
		return provider.Outcome{}, err
	}
	var ids []string
	for _, group := range reply.Instances {
		ids = append(ids, group.InstanceIds...)
	}
	failures, asked := reply.Errors, int(*in.TargetCapacitySpecification.TotalTargetCapacity)
	if len(ids) < asked && len(failures) == 0 {
		ids, failures, err = p.describeFleet(ctx, aws.ToString(reply.FleetId), asked)
		if err != nil {
			return provider.Outcome{}, err
		}
	}
	var out provider.Outcome
	for _, id := range slices.Sorted(slices.Values(ids)) { // every repeat must pair the same instance with the same machine
		out.Instances = append(out.Instances, provider.Instance{ID: id, Token: r.Token, Type: r.Type, MaxPrice: r.MaxPrice, Zone: r.Zone, Pending: true})
	}
	switch {
	case len(ids) < asked:
		out.Refusal = refusal(failures)
		for _, e := range failures {
			p.env.Log().Warn("EC2 refused instances", "type", r.Type, "code", aws.ToString(e.ErrorCode), "message", aws.ToString(e.ErrorMessage))
		}
	case asked < len(r.Machines):
		out.Refusal = provider.ErrThrottled
	}
	return out, nil
}

// describeFleet gets the outcome that a reply left out. AWS promises that a repeated call launches nothing, but not that
// it lists the first call's instances. To take such a reply for a refusal would free the money of running machines.
func (p *Provider) describeFleet(ctx context.Context, id string, asked int) (ids []string, failures []types.CreateFleetError, err error) {
	reply, err := p.api.DescribeFleets(ctx, &ec2.DescribeFleetsInput{FleetIds: []string{id}})
	if err != nil {
		return nil, nil, err
	}
	for _, f := range reply.Fleets {
		for _, group := range f.Instances {
			ids = append(ids, group.InstanceIds...)
		}
		for _, e := range f.Errors {
			failures = append(failures, types.CreateFleetError{ErrorCode: e.ErrorCode, ErrorMessage: e.ErrorMessage})
		}
	}
	if len(ids) < asked && len(failures) == 0 {
		return nil, nil, fmt.Errorf("%w: fleet %s shows %d of %d instances, and no error yet", provider.ErrThrottled, id, len(ids), asked)
	}
	return ids, failures, nil
}

// clientToken returns a hash, which has the 64 characters that a client token may have.
func (p *Provider) clientToken(r provider.Request) string {
	token := p.clusterTag() + " " + r.Token
	if r.First {
		token = p.clusterTag() + " first"
	} else if r.Claim {
		token = p.opts.Cluster + " claim"
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(token)))
}

func (p *Provider) fleetInput(r provider.Request) *ec2.CreateFleetInput {
	machineType := r.Type
	if r.Runs != nil {
		machineType = catalog.Tagged(r.Type, r.Runs.String())
	}
	tags := []types.Tag{
		tag(tagCluster, p.clusterTag()), tag(tagToken, r.Token), tag(tagType, machineType),
		tag(tagMaxPrice, strconv.FormatInt(int64(r.MaxPrice), 10)), tag(tagDispatchers, addresses(r.Membership)),
	}
	in := &ec2.CreateFleetInput{
		Type: types.FleetTypeInstant, ClientToken: new(p.clientToken(r)),
		TargetCapacitySpecification: &types.TargetCapacitySpecificationRequest{
			TotalTargetCapacity: new(int32(min(len(r.Machines), maxFleet))), DefaultTargetCapacityType: types.DefaultTargetCapacityTypeOnDemand,
		},
		TagSpecifications: []types.TagSpecification{{ResourceType: types.ResourceTypeInstance, Tags: tags}},
	}
	var pool types.FleetLaunchTemplateOverridesRequest
	if r.Spot {
		in.TargetCapacitySpecification.DefaultTargetCapacityType = types.DefaultTargetCapacityTypeSpot
		in.SpotOptions = &types.SpotOptionsRequest{AllocationStrategy: types.SpotAllocationStrategyPriceCapacityOptimized}
		pool.MaxPrice = new(strconv.FormatFloat(r.MaxPrice.USD(), 'f', -1, 64))
	}
	subnets := p.opts.subnetsIn(r.Zone)
	if r.Zone != "" && len(subnets) == 0 {
		pool.AvailabilityZone = &r.Zone
	}
	var pools []types.FleetLaunchTemplateOverridesRequest
	for _, name := range r.InstanceTypes {
		pool.InstanceType = types.InstanceType(name)
		if len(subnets) == 0 {
			pools = append(pools, pool)
		}
		for _, subnet := range subnets {
			pool.SubnetId = &subnet
			pools = append(pools, pool)
		}
	}
	in.LaunchTemplateConfigs = []types.FleetLaunchTemplateConfigRequest{{
		LaunchTemplateSpecification: &types.FleetLaunchTemplateSpecificationRequest{LaunchTemplateName: &p.opts.Template, Version: &p.opts.TemplateVersion},
		Overrides:                   pools,
	}}
	return in
}

// refusal says why a fleet fell short. It has an error for each pool that failed, and a pool that was throttled, or met
// a fault of EC2's, is worth asking again whatever the others said.
func refusal(failures []types.CreateFleetError) provider.Error {
	reason, fault := provider.ErrSoldOut, false
	for _, f := range failures {
		switch code := aws.ToString(f.ErrorCode); {
		case isThrottle(code):
			return provider.ErrThrottled
		case slices.Contains([]string{"InternalError", "InternalFailure", "ServiceUnavailable", "Unavailable"}, code):
			fault = true
		case code == "SpotMaxPriceTooLow":
			reason = provider.ErrPrice
		case code == "MaxSpotInstanceCountExceeded" || code == "InsufficientFreeAddressesInSubnet" || strings.HasSuffix(code, "LimitExceeded"):
			reason = provider.ErrQuota
		case !lacksMachines(f) && reason == provider.ErrSoldOut:
			reason = provider.ErrInvalid // such as a missing permission or image, which the operator must hear of
		}
	}
	if fault {
		return provider.ErrFault
	}
	return reason
}

// lacksMachines reports whether a pool failed only because its zone has no such machines, for now or at all.
func lacksMachines(f types.CreateFleetError) bool {
	code := aws.ToString(f.ErrorCode)
	if code == "InvalidFleetConfiguration" { // EC2 gives this code to mistakes in the template too
		return strings.Contains(aws.ToString(f.ErrorMessage), "Availability Zone")
	}
	return code == "Unsupported" || strings.HasSuffix(code, "Capacity")
}

// name tags instances with their seats and names, which ReadIdentity waits for. A fleet can only tag all its instances alike.
// After maxLag it gives up, and returns nil.
func (p *Provider) name(ctx context.Context, r provider.Request, f *fleet) error {
	for size := namesPerCall; f.named < len(f.Instances); {
		batch := f.Instances[f.named:min(f.named+size, len(f.Instances))]
		in := new(ec2.CreateTagsInput)
		for i, instance := range batch {
			m := r.Machines[f.named+i]
			in.Resources = append(in.Resources, instance.ID)
			in.Tags = append(in.Tags, tag(tagMachine+instance.ID, fmt.Sprintf("%d %s", m.Seat, m.Name)))
		}
		_, err := p.api.CreateTags(ctx, in)
		if answer, answered := errors.AsType[smithy.APIError](err); answered && answer.ErrorCode() == "TagLimitExceeded" && size > 1 {
			size = 1 // an earlier release has named some, with other neighbors
			continue
		}
		if err != nil && time.Since(f.since) >= maxLag {
			p.env.Log().Warn("some instances got no name, and won't serve", "token", r.Token, "count", len(f.Instances)-f.named, "err", err)
			break
		} else if err != nil {
			return err
		}
		f.named += len(batch)
	}
	return nil
}
