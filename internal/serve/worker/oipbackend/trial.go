package oipbackend

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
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
	return batchGrace + batchFactor*t.Time(products, 1)
}

// qualify returns a backend for a server that is fit to join: by its trial batches, or else by queries that it has scored before.
func qualify(ctx context.Context, model *Model, profile *catalog.Type, trial *Trial, known lineage) (*backend, error) {
	b, err := qualifyByTrials(ctx, model, profile, trial, known)
	if how, _ := classify(err); how != unsent && !errors.Is(err, context.DeadlineExceeded) && known.last != nil {
		if again := known.last.resume(ctx, model); again != nil {
			return again, nil
		}
	}
	return b, err
}

// resume returns a backend that takes up where this one ended, or nil. The server must fail its trial batch, name the same version,
// describe it as before, and score one of the specimens. It needs no probe, since that would find the same.
func (b *backend) resume(ctx context.Context, model *Model) *backend {
	if !b.model.namedByServer || len(b.specimens.all()) == 0 {
		return nil
	}
	described, err := reach(ctx, model)
	if err != nil {
		return nil
	}
	fresh := b.through(ctx, described)
	same := reflect.DeepEqual(described.metadata, b.model.metadata) && described.config == b.model.config
	if !same || fresh.scoresAnything(b.profile.Curve.Max(), 0) != nil || !fresh.specimens.staleTrial.Load() || fresh.failsUncached() != nil {
		described.Close()
		return nil
	}
	return fresh
}

// through returns a backend that has yet to begin, with what this one knows, on another model's connections.
func (b *backend) through(calls context.Context, reached *Model) *backend {
	fresh := &backend{
		model: b.model.through(reached), version: b.version, profile: b.profile, trial: b.trial, slots: newSlots(b.profile.Slots),
		log: b.log, calls: calls, quickestTrial: b.quickestTrial, takesControls: b.takesControls,
	}
	fresh.specimens.kept = b.specimens.all()
	return fresh
}

// qualifyByTrials probes the model, makes trial batches of the smallest and the largest size on every slot, and returns a backend
// for the version that answered them. They also warm the server up, so a slow one isn't cut short: it fails once it has ended.
func qualifyByTrials(ctx context.Context, model *Model, profile *catalog.Type, trial *Trial, known lineage) (_ *backend, err error) {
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
	if len(slices.Compact(versions)) > 1 || model.checkGreeting(ctx) != nil {
		return nil, errChanged
	}
	if model.namesake.doubt.dropUnless(versions[0].Version) { // so the next probe needn't keep its queries whole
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
	if last := known.last; last != nil && last.version == b.version {
		b.specimens.kept = last.specimens.all()
		if !last.takesControls {
			uncached = b.failsResized()
		}
		if failsCalls(uncached) { // its other trials were answered from a cache
			return nil, uncached
		}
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
