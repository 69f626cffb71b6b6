package oipbackend

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/modelclient"
)

// A version keeps the configuration that its first copy was loaded with. These methods check that after each load, and while the
// version serves. worker/configs.go says how the machines agree on it.

// errNewVersionsConfig refuses a version that would change the configuration of others. Each try may pause one, so none follows at once.
var errNewVersionsConfig = unfitError("its configuration differs from the one in service, and the server keeps one for all of a model's versions. " +
	"Put the old config.pbtxt back. To change it, make each version a model of its own, with a URL that ends in {model}-{version}")

type unfitError string

func (e unfitError) Error() string { return string(e) }
func (unfitError) Unwrap() error   { return worker.ErrUnfit }

// digest identifies what the worker can see of the model's configuration.
func (m *Model) digest() wire.ConfigDigest {
	d := wire.ParseConfigDigest(m.setup.Digest)
	if !d.Stated() {
		d = wire.ConfigDigest{Settings: wire.NoSettings, Runtime: m.metadataHash()}
		if m.offersConfig {
			d.Settings = wire.HiddenSettings
		}
	}
	d.Start, d.Reading, d.Batching = m.names.startHash, m.Reading(), m.batching(m.setup)
	return d
}

func (m *Model) batching(s modelclient.Setup) string {
	if m.RowsAreIndependent() {
		return ""
	}
	return s.Batching
}

// metadataHash covers the model's platform, content types and tensors, in any order.
func (m *Model) metadataHash() string {
	hash := sha256.New()
	_, _ = fmt.Fprintf(hash, "%q %q", m.metadata.Platform, m.metadata.ContentTypes) // a hash takes any write
	for _, specs := range [][]tensor.Spec{m.metadata.Inputs, m.metadata.Outputs} {
		var each []string
		for _, s := range specs {
			each = append(each, fmt.Sprint(s.Name, " ", s.Datatype, s.Shape))
		}
		_, _ = fmt.Fprintf(hash, "%q", slices.Sorted(slices.Values(each)))
	}
	return fmt.Sprintf("%.4x", hash.Sum(nil))
}

// ConfigScope implements worker.ConfigReader.
func (l *loader) ConfigScope() string {
	t := l.machine.Type
	return wire.ConfigScope{Type: t.Family(), Started: len(t.Start) > 0, Numbered: l.sharesConfigs()}.String()
}

// ConfigDigest implements worker.ConfigReader.
func (l *loader) ConfigDigest(m wire.Model) string {
	return l.replicas[idOf(m)].backend.model.digest().String()
}

// sharesConfigs reports whether a model's versions have one name on the server, and so one configuration.
func (l *loader) sharesConfigs() bool {
	return l.hasOneServer() && (Names{}).For(catalog.FirstModel, l.source.template()).As == catalog.ModelID{}
}

// loadOptions says which configuration a version must load with. If the order names none as saved, a version keeps the one that
// it had here, and a new one must have that of the versions which it shares a name with.
//
// This covers only what a server states. The worker compares the whole digest with its order after the load.
func (l *loader) loadOptions(r *replica, v wire.Wanted) modelclient.LoadOptions {
	o := modelclient.LoadOptions{Earlier: r.setup}
	for _, text := range v.Config.All() {
		if d := wire.ParseConfigDigest(text); d.Stated() {
			d.Start, d.Reading, d.Batching = "", "", ""
			o.Digests, o.Settled = o.Digests.With(d.String()), v.ConfigSaved
		}
	}
	if !v.ConfigSaved && r.setup.Digest != "" {
		o.Digests, o.Settled = wire.Digests(r.setup.Digest), true
	}
	for _, sibling := range l.siblingsOf(r.id) {
		if o.Digests == "" {
			o.Digests = wire.Digests(sibling.setup.Digest)
		}
	}
	return o
}

// setupWith reads the configuration of a backend's version, which must have one of the digests unless there are none.
func (b *backend) setupWith(ctx context.Context, digests wire.Digests) (modelclient.Setup, error) {
	setup, err := b.model.client.Setup(ctx)
	if err != nil {
		return setup, err
	}
	return setup, setup.Check(digests)
}

// explainConfig says what to do about a load that has failed for its configuration. b is nil if it failed before its trials.
func (l *loader) explainConfig(err error, t *loadTask, b *backend) error {
	stated, differs := errors.AsType[modelclient.OtherConfigError](err)
	switch {
	case !differs:
		return err
	case !t.options.Settled:
		return errNewVersionsConfig
	case b != nil:
		return worker.OtherConfigError(b.model.digest().String())
	}
	d := wire.ParseConfigDigest(string(stated))
	d.Start = wire.StartHash(l.machine.Type.Start, l.source.template())
	return worker.OtherConfigError(d.String())
}

// soleConfig returns the configuration of a machine's only version. There is none to keep if no answer can name the version.
func (b *backend) soleConfig() wire.SoleConfig {
	m, digest := b.model, b.model.digest()
	if m.unnamed && !m.names.byOperator() && !digest.Stated() {
		return wire.SoleConfig{}
	}
	scope := wire.ConfigScope{Type: b.profile.Family(), Started: digest.Start != ""}
	return wire.SoleConfig{Scope: wire.ConfigKey(b.Model().Version, scope.String()), Digest: digest.String()}
}

// checkConfig returns nil if the model still has the configuration that it was described with. Triton changes that at any time if it
// polls its repository, or if someone else loads the model or one of its steps, and no answer shows it. So a batch's scores count
// only once this has passed after the batch.
//
// A server that has refused the read is asked again each time too, since Triton also refuses it while it reloads the model.
func (m *Model) checkConfig(ctx context.Context) error {
	if !m.offersConfig {
		return nil
	}
	now, err := m.client.Setup(ctx)
	if err == nil && (now.Digest != m.setup.Digest || m.batching(now) != m.batching(m.setup)) {
		return fmt.Errorf("%w: %w", errChanged, modelclient.ErrOtherConfig)
	}
	isLower := now.MaxBatch > 0 && (m.maxRows == 0 || now.MaxBatch < m.maxRows)
	if err == nil && (isLower || (now.MaxBatch == 0 && m.setup.MaxBatch > 0)) { // without a limit, Triton's tensors have other shapes
		return errOtherLimit
	}
	return err
}

// errOtherLimit is an errChanged, so the worker describes the model again.
var errOtherLimit error = limitError{}

type limitError struct{}

func (limitError) Error() string { return "the model's max_batch_size has changed" }
func (limitError) Unwrap() error { return errChanged }

// checkGreeting returns nil unless a server that listed no extensions when it was described now offers its configuration, or
// has begun to show it.
func (m *Model) checkGreeting(ctx context.Context) error {
	if m.ungreeted && (m.client.OffersConfig(ctx) || (!m.offersConfig && m.client.ShowsConfig(ctx))) {
		return errChanged
	}
	return nil
}
