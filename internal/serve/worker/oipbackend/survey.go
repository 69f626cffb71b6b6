package oipbackend

import (
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// A machine gives up after mostFailedSurveys in a row, since their made-up values may be what crashes its server.
const mostFailedSurveys = 2

// Survey implements worker.Surveyor.
func (l *loader) Survey(m wire.Model, done func(wire.Fingerprint)) {
	l.replicas[idOf(m)].backend.Survey(m, done)
}

// Survey implements worker.Surveyor.
func (b *backend) Survey(_ wire.Model, done func(wire.Fingerprint)) {
	isSure := !b.model.unnamed && b.model.naming() == wire.Named
	if !isSure || b.cause != nil || b.known.failedSurveys >= mostFailedSurveys {
		return
	}
	var f *wire.Fingerprint
	background(b.env, func() {
		if weights := b.model.Fingerprint(b.callBetweenBatches); weights != nil {
			f = b.model.Survey(weights, b.callBetweenBatches)
		}
	}, func() {
		if f == nil {
			b.known.failedSurveys++
			return
		}
		b.known.failedSurveys = 0
		done(*f)
	})
}

// callBetweenBatches makes one call of the worker's own in a slot. It fails unless the backend's version answers.
func (b *backend) callBetweenBatches(r *oip.Request) (response *oip.Response, err error) {
	err = b.inSlot(b.calls, func(*seat) (err error) {
		ctx, cancel := withPatience(b.calls, batchDeadline(b.profile, b.profile.Curve.Max()))
		defer cancel()
		response, err = b.model.persist(ctx, r)
		if err != nil {
			return err
		}
		version, err := b.model.versionOf(ctx, response)
		if err == nil && version != b.version.Version {
			return errChanged
		}
		return err
	})
	return response, err
}
