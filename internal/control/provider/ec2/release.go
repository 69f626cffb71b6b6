package ec2

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/ec2"
	"github.com/aws/aws-sdk-go-v2/service/ec2/types"
	"github.com/aws/smithy-go"

	"larkspur/internal/control/provider"
)

// Release implements provider.Provider. It ends only instances that it has seen with the cluster's tag.
func (p *Provider) Release(ids []string, done func([]string, error)) {
	// A machine that was never launched has only its name, which EC2 would call malformed for ever.
	var unlaunched []string
	ids = slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		isName := !strings.HasPrefix(id, "i-")
		if isName {
			unlaunched = append(unlaunched, id)
		}
		return isName
	})
	var protected []string
	terminate := func(ctx context.Context, ids []string) ([]string, error) {
		ended, err := p.terminate(ctx, ids)
		if answer, answered := errors.AsType[smithy.APIError](err); answered && answer.ErrorCode() == "OperationNotPermitted" {
			named, _ := namedIn(answer, ids)
			protected = append(protected, named...)
		}
		return ended, err
	}
	call(p, callTimeout, func(ctx context.Context) ([]string, error) {
		found, unsure := p.forEach(ctx, p.where(ids, false), p.lookUp)
		p.leaveMark(p.where(ids, true))
		ended, err := p.forEach(ctx, p.where(ids, true), terminate)
		return slices.Concat(unlaunched, found, ended), cmp.Or(err, unsure)
	}, func(ended []string, err error) {
		if len(protected) > 0 && err != nil {
			err = &provider.ProtectedError{IDs: protected, Err: err}
		}
		done(ended, err)
	})
}

// Sign implements provider.Provider. EC2 keeps nothing of a release, so the mark becomes a tag.
func (p *Provider) Sign(mark string, inherited ...string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mark, p.inherited = mark, slices.Clone(inherited)
}

// markedSurvivors is how many of the instances that stay get a release's mark too, since one that has ended may soon lose its tags.
const markedSurvivors = 3

// leaveMark tags one of the instances that are being released, and a few that stay, unless others have this mark already. The release
// neither waits for that nor depends on it. If EC2 refuses a tag, the next release tries again.
func (p *Provider) leaveMark(ids []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range ids {
		p.launched[id] = false
	}
	if len(ids) == 0 || p.mark == p.marked {
		return
	}
	p.marked = p.mark
	go p.putMark(ids[:1], p.mark)
	var survivors []string
	for id, stays := range p.launched {
		if stays && p.ours[id] && len(survivors) < markedSurvivors {
			survivors = append(survivors, id)
		}
	}
	if len(survivors) > 0 {
		go p.putMark(survivors, p.mark)
	}
}

func (p *Provider) putMark(ids []string, mark string) {
	ctx, cancel := context.WithTimeout(p.ctx, callTimeout)
	defer cancel()
	if _, err := p.api.CreateTags(ctx, &ec2.CreateTagsInput{Resources: ids, Tags: []types.Tag{tag(tagMark, mark)}}); err != nil {
		p.env.Log().Warn("cannot leave the mark of a release", "instance", ids[0], "err", err)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.marked = ""
	}
}

// where returns the IDs that are, or that aren't, known to be the cluster's live instances.
func (p *Provider) where(ids []string, ours bool) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return p.ours[id] != ours })
}

// forEach makes a call for some instances, and returns those that it finds to have ended. One that EC2 doesn't know, or that
// is protected from termination, fails the whole call. So it tries again without those that the error names.
func (p *Provider) forEach(ctx context.Context, ids []string, call func(context.Context, []string) ([]string, error)) ([]string, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	ended, err := call(ctx, ids)
	answer, answered := errors.AsType[smithy.APIError](err)
	if !answered || isThrottle(answer.ErrorCode()) {
		return ended, err
	}
	named, rest := namedIn(answer, ids)
	if len(named) == 0 {
		return nil, err
	}
	ended, later := p.forEach(ctx, rest, call)
	if notFound(err) {
		return append(ended, p.purged(named)...), later
	}
	// EC2 may have forgotten them. Under a policy that goes by tags it then denies the permission, so they are looked up again.
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range named {
		delete(p.ours, id)
	}
	return ended, cmp.Or(later, err)
}

// namedIn splits a call's IDs into those that its error is about, and the rest.
func namedIn(answer smithy.APIError, ids []string) (named, rest []string) {
	for _, id := range ids {
		if len(ids) == 1 || strings.Contains(answer.ErrorMessage(), id) {
			named = append(named, id)
		} else {
			rest = append(rest, id)
		}
	}
	return named, rest
}

// lookUp learns whose some instances are, and returns those that have ended. It names them, since a
// question by a filter fails while any zone is disrupted.
func (p *Provider) lookUp(ctx context.Context, ids []string) (ended []string, err error) {
	reply, err := p.api.DescribeInstances(ctx, &ec2.DescribeInstancesInput{InstanceIds: ids})
	if err != nil {
		return nil, err
	}
	p.read(reply)
	known := map[string]bool{}
	for _, reservation := range reply.Reservations {
		for _, i := range reservation.Instances {
			id := aws.ToString(i.InstanceId)
			known[id] = true
			if hasEnded(i.State) && slices.Contains(ids, id) { // whatever its tags, which it may have lost by now
				ended = append(ended, id)
				p.remember([]provider.Instance{{ID: id, Ended: true}})
			}
		}
	}
	return append(ended, p.purged(slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return known[id] }))...), nil
}

func (p *Provider) terminate(ctx context.Context, ids []string) (ended []string, err error) {
	reply, err := p.api.TerminateInstances(ctx, &ec2.TerminateInstancesInput{InstanceIds: ids})
	if err != nil {
		return nil, err
	}
	for _, i := range reply.TerminatingInstances {
		if id := aws.ToString(i.InstanceId); hasEnded(i.CurrentState) {
			ended = append(ended, id)
			p.remember([]provider.Instance{{ID: id, Ended: true}})
		}
	}
	return ended, nil
}

// purged takes IDs that EC2 has just denied knowing, and returns those that can't be too new for it. They have ended:
// EC2 forgets an instance about an hour after its end.
func (p *Provider) purged(missing []string) (ended []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range missing {
		if since, ok := p.missingSince[id]; !ok {
			p.missingSince[id] = time.Now()
		} else if time.Since(since) >= p.opts.deniesFor() {
			ended = append(ended, id)
			delete(p.missingSince, id)
			delete(p.ours, id)
			delete(p.launched, id)
		}
	}
	return ended
}

// Expect implements provider.DenialTimer. The first listing that shows an instance undoes it.
func (p *Provider) Expect(instances []provider.Instance) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, i := range instances {
		p.missingSince[i.ID] = time.Now().Add(maxUnlisted)
	}
}

// Denied implements provider.DenialTimer.
func (p *Provider) Denied() map[string]time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	denied := map[string]time.Duration{}
	for id, since := range p.missingSince {
		denied[id] = time.Since(since)
	}
	return denied
}

// ResumeDenied implements provider.DenialTimer.
func (p *Provider) ResumeDenied(denied map[string]time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	clear(p.missingSince)
	for id, lasted := range denied {
		p.missingSince[id] = time.Now().Add(-lasted)
	}
}
