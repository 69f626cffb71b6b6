package worker

import (
	"slices"

	"larkspur/internal/base/wire"
)

// A version is its weights and its configuration, and a server reads the configuration from a file that may change at any time.
// So a copy serves only once its order has named the digest that the copy has. Package control/configs says which digests those are.

// OtherConfigError is the failure of a copy that was refused for its configuration. It holds the copy's wire.ConfigDigest.
type OtherConfigError string

func (e OtherConfigError) Error() string {
	return "its configuration on this machine is not known to be the one that the version was first loaded with. Put that one back, " +
		"and roll a change out as a new version. If this one gives the right scores, run 'larkspur accept-config' with the digest " + string(e)
}

// Unwrap keeps the load from being tried again at once, since each try may pause another version.
func (OtherConfigError) Unwrap() error { return ErrUnfit }

// ConfigReader is a Loader of real models, which have configurations.
type ConfigReader interface {
	// ConfigScope is as in wire.Holdings.
	ConfigScope() string
	// ConfigDigest returns the digest of the configuration that a version has just been loaded with.
	ConfigDigest(wire.Model) string
}

func (s *store) withConfig(v loaded) loaded {
	if reader, reads := s.loader.(ConfigReader); reads {
		v.config = reader.ConfigDigest(v.model)
	}
	v.unconfirmed = v.config != ""
	return v
}

// checkConfigs confirms the copies that have their versions' saved configurations, and fails those that have others. A confirmed
// copy serves on under an order that names none, as after a restore from an older backup.
func (s *store) checkConfigs() {
	for _, v := range slices.Clone(s.held) {
		switch wanted := s.order.Find(v.key); {
		case wanted == nil || !wanted.ConfigSaved:
		case wanted.Config.Vouches(v.config):
			s.holding(v.key).unconfirmed = false
		default:
			s.fail(*wanted, OtherConfigError(v.config))
			s.retire(v)
		}
	}
}

// configs returns wire.Holdings.Configs and ConfigScope.
func (s *store) configs() (digests map[string]string, scope string) {
	reader, reads := s.loader.(ConfigReader)
	if !reads {
		return nil, ""
	}
	digests = map[string]string{}
	for _, v := range s.held {
		if v.config != "" {
			digests[v.String()] = v.config
		}
	}
	return digests, reader.ConfigScope()
}

// SetPaused takes one of a shared machine's versions out of service, or puts it back. It stays loaded, and its open jobs go on.
func (w *Worker) SetPaused(m wire.Model, paused bool) {
	s := &w.queue.store
	if v := s.holding(m.Key()); v != nil && v.paused != paused {
		v.paused = paused
		s.changed()
	}
}

// HasJobs reports whether a job of a version waits or runs.
func (w *Worker) HasJobs(m wire.Model) bool { return w.queue.store.inUse(m.Key()) }
