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
		"Put that config.pbtxt back, and roll a change out as a new version, with a URL that ends in {model}-{version}"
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
	return typeScope(l.machine.Type, protocol)
}

// typeScope names the machines of one type, in any zone, that call their servers by one protocol. A digest depends on that too.
func typeScope(t *catalog.Type, protocol string) string { return t.Family() + " " + protocol }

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

// soleConfig reads the configuration of a machine's only version. It closes the backend's connections if it fails.
func (b *backend) soleConfig(ctx context.Context) (config wire.SoleConfig, err error) {
	if b.model.config == "" {
		return config, nil
	}
	setup, err := b.model.client.Setup(ctx)
	if err != nil {
		b.model.Close()
	} else if setup.Digest != "" {
		config = wire.SoleConfig{Scope: b.Model().Version + " " + typeScope(b.profile, setup.Protocol()), Digest: setup.Digest}
	}
	return config, err
}

// watchWith is watch for a version whose configuration has a digest, unless that is empty. It also ends the backend if the server
// has given the version another, as Triton does when it polls its repository, or when someone else loads the model.
func (b *backend) watchWith(digest string, done func()) {
	if digest == "" {
		b.watch(done)
		return
	}
	var setup modelclient.Setup
	b.env.Go(func() {
		ctx, cancel := context.WithTimeout(b.calls, pollEvery)
		defer cancel()
		setup, _ = b.model.client.Setup(ctx) // watch judges a server that doesn't answer
	}, func() {
		if setup.Digest == "" || setup.Digest == digest {
			b.watch(done)
			return
		}
		done()
		b.end(fmt.Errorf("%w: %w", errChanged, modelclient.ErrOtherConfig))
	})
}
