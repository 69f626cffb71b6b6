package oipbackend

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/oip/codec"
	"larkspur/internal/serve/worker"
)

// A control is a batch by which the dispatcher learns whether a server that has rejected a query still works. Its rows have been scored
// before, so a broken server could answer from a cache. The worker therefore changes every floating-point input slightly, at random.
// It changes no integer or string, since an ID that the model doesn't know can crash its server.

var errCacheable = worker.Fail(wire.Expired, errors.New("the model takes no FP32 or FP64 input that a control could change"))

// runControl returns nil if the declared version scores that many rows, once they have been changed.
func (b *backend) runControl(ctx context.Context, parts []wire.Rows, products int) error {
	ctx, cancel := withPatience(ctx, batchDeadline(b.profile, products))
	defer cancel()
	var last *oip.Response
	_, err := b.model.RunUnsplit(parts, func(r *oip.Request) (_ *oip.Response, err error) {
		changed, ok := perturb(r)
		if !ok {
			return nil, errCacheable
		}
		last, err = b.model.infer(ctx, changed, wire.Trace{})
		return last, err
	})
	switch {
	case err != nil:
		return err
	case last == nil:
		return errCacheable
	}
	version, err := b.model.versionOf(ctx, last)
	if err == nil && version != b.version.Version {
		return errChanged
	}
	return err
}

// runTrialAsControl is runControl for the smallest trial batch.
func (b *backend) runTrialAsControl(ctx context.Context) error {
	if err := b.runControl(ctx, b.trial.rows(1, b.model), 1); err != nil {
		return trialError{1, err}
	}
	return nil
}

// perturb returns a copy of a request with every FP32 and FP64 element nudged, and reports whether that has changed any.
func perturb(r *oip.Request) (_ *oip.Request, changed bool) {
	copied := *r
	copied.Inputs = slices.Clone(r.Inputs)
	for i := range copied.Inputs {
		t := &copied.Inputs[i]
		precision, notFloat := t.Precision()
		if notFloat != nil {
			continue
		}
		raw := make([]byte, 0, len(t.Raw))
		for element := range slices.Chunk(t.Raw, precision.Bytes()) {
			if v := precision.Value(element); math.IsNaN(v) {
				raw = append(raw, element...)
			} else {
				raw = precision.Append(raw, codec.Nudge(v, rand.Float64()))
			}
		}
		changed = changed || !slices.Equal(raw, t.Raw)
		t.Raw = raw
	}
	return &copied, changed
}
