package oipbackend

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/modelclient"
)

// A version keeps the configuration that its first copy was loaded with. These methods check that after each load, and while the
// version serves. worker/configs.go says how the machines agree on it.

// The ways out of a configuration that differs.
const (
	newVersionsConfig = "its configuration differs from that of the version in service, and the server keeps one for a model. " +
		"Put the old config.pbtxt back. To change it, make each version a model of its own, with a URL that ends in {model}-{version}"
	changedConfig = "its configuration on this server is not the one that the version was first loaded with. " +
		"Put that config.pbtxt back, and roll a change out as a new version, with a URL that ends in {model}-{version}. " + worker.OwnConfigAdvice
)

// ConfigScope implements worker.ConfigReader.
func (l *loader) ConfigScope() string {
	if l.sharesConfigs() {
		return wire.ModelScope
	}
	protocol := modelclient.REST
	if strings.HasPrefix(l.source.template(), modelclient.GRPC) {
		protocol = modelclient.GRPC
	}
	return typeScope(l.machine.Type, protocol, l.ownConfig)
}

// typeScope names the machines of one type, in any zone, that call their servers by one protocol. A digest depends on that too.
func typeScope(t *catalog.Type, protocol string, own bool) string {
	if own {
		protocol += wire.OwnScope
	}
	return t.Family() + " " + protocol
}

// hasOwnConfig reports whether the URL that a machine's versions are called by, if it has one, says own_config=true.
func hasOwnConfig(template string) bool {
	client, err := modelclient.Open(catalog.FirstModel.Expand(template))
	if err != nil {
		return false
	}
	defer client.Close()
	return client.OwnConfig
}

// ConfigDigest implements worker.ConfigReader.
func (l *loader) ConfigDigest(m wire.Model) string { return l.replicas[idOf(m)].setup.Digest }

// sharesConfigs reports whether a model's versions have one name on the server, and so one configuration.
func (l *loader) sharesConfigs() bool {
	return l.hasOneServer() && (Names{}).For(catalog.FirstModel, l.source.template()).As == catalog.ModelID{}
}

// loadOptions says which configuration a version must load with. If the order names none as saved, a version keeps the one that
// it had here, and a new one must have that of the versions which it shares a name with.
func (l *loader) loadOptions(r *replica, v wire.Wanted) modelclient.LoadOptions {
	o := modelclient.LoadOptions{Digest: v.Config, Settled: v.ConfigSaved, Earlier: r.setup}
	if !o.Settled && r.setup.Digest != "" {
		o.Digest, o.Settled = r.setup.Digest, true
	}
	for _, sibling := range l.siblingsOf(r.id) {
		if o.Digest == "" {
			o.Digest = sibling.setup.Digest
		}
	}
	return o
}

// setupWith reads the configuration of a backend's version, which must have the digest unless that is empty.
func (b *backend) setupWith(ctx context.Context, digest string) (modelclient.Setup, error) {
	setup, err := b.model.client.Setup(ctx)
	if err == nil && digest != "" && setup.Digest != digest {
		err = modelclient.ErrOtherConfig
	}
	return setup, err
}

// configError says what to do about a configuration that differs. Each try may pause another version, so none follows at once.
type configError string

func (e configError) Error() string { return string(e) }
func (configError) Unwrap() error   { return worker.ErrUnfit }

func explainConfig(err error, o *modelclient.LoadOptions) error {
	switch {
	case !errors.Is(err, modelclient.ErrOtherConfig):
		return err
	case o.Settled:
		return configError(changedConfig)
	}
	return configError(newVersionsConfig)
}

// soleConfig returns the configuration of a machine's only version.
func (b *backend) soleConfig() wire.SoleConfig {
	setup := b.model.setup
	if setup.Digest == "" {
		return wire.SoleConfig{}
	}
	return wire.SoleConfig{Scope: b.Model().Version + " " + typeScope(b.profile, setup.Protocol(), b.model.client.OwnConfig), Digest: setup.Digest}
}

// checkConfig returns nil if the model still has the configuration that it was described with. Triton changes that at any time if it
// polls its repository, or if someone else loads the model or one of its steps, and no answer shows it. So a batch's scores count
// only once this has passed after the batch.
//
// Triton also refuses the configuration of a model that is being reloaded. So a refusal is final only if it is repeated once the
// model has scored a batch, which is a trial batch before the worker joins.
func (m *Model) checkConfig(ctx context.Context) error {
	unread := m.unread != nil && m.unread.Load()
	if m.setup.Digest == "" && !unread {
		return nil
	}
	now, err := m.client.Setup(ctx)
	if err == nil && now.Digest != m.setup.Digest {
		return fmt.Errorf("%w: %w", errChanged, modelclient.ErrOtherConfig)
	}
	if err == nil && unread {
		m.unread.Store(false)
	}
	return err
}
