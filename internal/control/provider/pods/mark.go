package pods

import (
	"context"
	"slices"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"larkspur/internal/control/provider"
)

// annotationMark is on a receipt, since a Pod that has gone can keep no mark. All of the receipt's Pods are listed with it.
const annotationMark = "larkspur/mark"

// Sign implements provider.Provider. The tag doesn't depend on the cluster's name, so inherited Pods are listed anyway.
func (p *Provider) Sign(mark string, _ ...string) { p.mark = mark }

var _ provider.Marker = (*Provider)(nil)

// Mark implements provider.Marker.
func (p *Provider) Mark(ids []string, done func(error)) {
	ids, mark := slices.Clone(ids), p.mark
	call(p, callTimeout, func(ctx context.Context) (any, error) {
		live, err := p.liveAmong(ctx, ids)
		if err != nil {
			return nil, err
		}
		var receipts []string
		for _, k := range live {
			receipts = append(receipts, k.request)
		}
		receipts = slices.Compact(slices.Sorted(slices.Values(receipts)))
		return nil, p.launchLanes.each(len(receipts), func(i int) error { return p.markReceipt(ctx, receipts[i], mark) })
	}, func(_ any, err error) { done(err) })
}

// markRelease leaves a release's mark, which the release doesn't depend on.
func (p *Provider) markRelease(ctx context.Context, receiptName, mark string) {
	ctx, cancel := context.WithTimeout(ctx, releaseGrace)
	defer cancel()
	if err := p.markReceipt(ctx, receiptName, mark); err != nil {
		p.env.Log().Warn("cannot mark a release", "err", err)
	}
}

func (p *Provider) markReceipt(ctx context.Context, name, mark string) error {
	patch := encode(map[string]any{"metadata": map[string]any{"annotations": map[string]string{annotationMark: mark}}})
	_, err := p.api.configMaps.Patch(ctx, name, types.MergePatchType, []byte(patch), meta.PatchOptions{})
	if apierrors.IsNotFound(err) { // someone has deleted it, and no repeat would bring it back
		return nil
	}
	return err
}
