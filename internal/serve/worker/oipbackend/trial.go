package oipbackend

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
)

// Trial is one product that the model is known to accept. A trial batch holds copies of it, so if that batch fails, the
// fault is the server's. A model with tensors of its own gets copies of its sample request instead.
type Trial struct {
	Shopper, Product uint64
	Features         []float64 // rounded if the model takes FP32
}

func (t *Trial) rows(products int, model *Model) []wire.Rows {
	if model.OwnSample() {
		return model.Sample(products, products)
	}
	return []wire.Rows{t.ranking(model.Fit(products), model)}
}

func (t *Trial) ranking(products int, model *Model) wire.Rows {
	precision := model.Precision()
	id := binary.LittleEndian.AppendUint64(nil, t.Product)
	var row []byte
	for _, v := range t.Features {
		row = precision.Append(row, v)
	}
	format := wire.Format{IDBytes: 8, Precision: precision, Features: uint16(len(t.Features))}
	return wire.Rows{Shopper: t.Shopper, Count: products, Format: format, IDs: slices.Repeat(id, products), Features: slices.Repeat(row, products)}
}

// A batch that no query waits for is given up after batchGrace plus batchFactor times what the profile says.
// That is far past any noise or
// throttling, which are the dispatcher's to judge, and still takes a hung server out of the rating within seconds.
const (
	batchGrace  = 2 * time.Second
	batchFactor = 10
)

func batchDeadline(t *catalog.Type, products int) time.Duration {
	return batchGrace + batchFactor*t.Curve.Time(products)
}

// qualify probes the model, makes trial batches of the smallest and the largest size on every slot, and returns a backend
// for the version that answered them. They also warm the server up, so a slow one isn't cut short: it fails once it has ended.
func qualify(ctx context.Context, model *Model, profile *catalog.Type, trial *Trial, known lineage) (_ *backend, err error) {
	described, err := reach(ctx, model)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			described.Close()
		}
	}()
	model, err = described.probe(ctx, profile.Curve.Max(), trial, known.drifts)
	if err != nil {
		return nil, err
	}
	var versions []wire.Model
	quickest := wire.MaxDeadline
	for _, size := range []int{1, profile.Curve.Max()} {
		rows, began, by := trial.rows(size, model), time.Now(), make([]wire.Model, profile.Slots)
		if err := model.Check(rows); err != nil {
			return nil, err
		}
		var group errgroup.Group
		for slot := range by {
			group.Go(func() (err error) {
				_, by[slot], err = model.Score(ctx, rows)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, trialError{size, err}
		}
		if took, limit := time.Since(began), batchDeadline(profile, size); took > limit {
			return nil, fmt.Errorf("a trial batch of %d products took %v, and may take %v", size, took, limit)
		}
		versions, quickest = append(versions, by...), min(quickest, time.Since(began))
	}
	if len(slices.Compact(versions)) > 1 {
		return nil, errChanged
	}
	if model.Unsure() { // the server may have been unwell then, and recovered for the trials
		if again, err := described.probe(ctx, profile.Curve.Max(), trial, known.drifts); err != nil || !again.Agrees(model.Codec) {
			return nil, cmp.Or(err, errors.New("two probes of the model disagree"))
		}
	}
	b := &backend{model: model, version: versions[0], profile: profile, trial: trial, slots: newSlots(profile.Slots), quickestTrial: quickest}
	b.calls = ctx // until it begins
	uncached := b.runTrialAsControl(ctx)
	b.takesControls = uncached == nil
	if known.joinedAs == b.version && !known.tookControls {
		uncached = b.failsResized()
	}
	if known.joinedAs == b.version && failsCalls(uncached) { // its other trials were answered from a cache
		return nil, uncached
	}
	return b, cmp.Or(versions[0].Check(), model.checkNumber(versions[0].Version), known.admit(model))
}

// reach returns the model on new connections, if its server says that it is ready. That takes no work, so it gets little time.
func reach(ctx context.Context, model *Model) (*Model, error) {
	ctx, cancel := withPatience(ctx, reachWait)
	defer cancel()
	model, err := model.reconnect(ctx)
	if err != nil {
		return nil, err
	}
	if err := model.Ready(ctx); err != nil {
		model.Close()
		return nil, err
	}
	return model, nil
}
