package ec2

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/service/ec2"
	"github.com/aws/aws-sdk-go-v2/service/ec2/types"
)

// Mark implements provider.Marker. It tags only instances that it has seen with the cluster's tag.
func (p *Provider) Mark(ids []string, done func(error)) {
	p.mu.Lock()
	tags := []types.Tag{tag(tagMark, p.mark)}
	p.mu.Unlock()
	call(p, callTimeout, func(ctx context.Context) (*ec2.CreateTagsOutput, error) {
		_, unsure := p.forEach(ctx, p.where(ids, false), p.lookUp)
		ours := p.where(ids, true)
		if unsure != nil || len(ours) == 0 {
			return nil, unsure
		}
		return p.api.CreateTags(ctx, &ec2.CreateTagsInput{Resources: ours, Tags: tags})
	}, func(_ *ec2.CreateTagsOutput, err error) { done(err) })
}
