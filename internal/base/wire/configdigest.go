package wire

import (
	"slices"
	"strings"
)

// ConfigDigest identifies the configuration that a model version runs with on one machine. As text, its parts are joined by dashes,
// as in "6f1c2a9b03d4e5f6-0a1b2c3d-99887766". It doesn't depend on the protocol by which the worker calls the server.
type ConfigDigest struct {
	// Settings is a hash of the server's configuration, less what Runtime covers and what only schedules calls. It must be equal on
	// every type of machine. It may also be NoSettings or HiddenSettings.
	Settings string
	// Runtime is a hash of what executes the model, such as ONNX Runtime or TensorRT. It must be equal within a type. If the server
	// shows no settings, it is a hash of the model's metadata.
	Runtime string
	// Start is the StartHash of the command that the worker has started the server with. It is empty if the worker started none.
	Start string
}

const (
	// NoSettings is the Settings of a server that has no call for its configuration, such as KServe or MLServer.
	NoSettings = "none"
	// HiddenSettings is the Settings of a server that has such a call, and refuses it.
	HiddenSettings = "hidden"
)

func (d ConfigDigest) String() string {
	return strings.TrimRight(d.Settings+"-"+d.Runtime+"-"+d.Start, "-")
}

// ParseConfigDigest is the inverse of String.
func ParseConfigDigest(text string) (d ConfigDigest) {
	d.Settings, text, _ = strings.Cut(text, "-")
	d.Runtime, d.Start, _ = strings.Cut(text, "-")
	return d
}

// Stated reports whether the server has shown its configuration.
func (d ConfigDigest) Stated() bool {
	return d.Settings != "" && d.Settings != NoSettings && d.Settings != HiddenSettings
}

// Digests is a set of digests as text, with spaces between them.
type Digests string

// NoDigest is a set that has been saved, and that holds nothing. The zero value means that nothing has been saved yet.
const NoDigest Digests = "?"

// All lists the set.
func (s Digests) All() []string {
	if s == NoDigest {
		return nil
	}
	return strings.Fields(string(s))
}

// Has reports whether a digest is in the set.
func (s Digests) Has(digest string) bool {
	for member := range strings.FieldsSeq(string(s)) {
		if member == digest {
			return s != NoDigest
		}
	}
	return false
}

// With returns the union of the set and some digests.
func (s Digests) With(digests ...string) Digests {
	if len(digests) == 0 {
		return s
	}
	all := append(s.All(), digests...)
	slices.Sort(all)
	return Digests(strings.Join(slices.Compact(all), " "))
}

// ConfigScope describes the machines that must have equal digests for a version. As text it is the type, and then a word for each
// flag that is set, as in "gpu started".
type ConfigScope struct {
	// Type is the machines' type, in any zone.
	Type string
	// Started says that their workers start their servers.
	Started bool
	// Numbered says that all of a model's versions have one name on their server, and so one configuration.
	Numbered bool
}

type scopeFlag struct {
	word string
	set  *bool
}

func (s *ConfigScope) flags() []scopeFlag {
	return []scopeFlag{{" started", &s.Started}, {" numbered", &s.Numbered}}
}

func (s ConfigScope) String() string {
	text := s.Type
	for _, flag := range s.flags() {
		if *flag.set {
			text += flag.word
		}
	}
	return text
}

// ParseConfigScope is the inverse of String.
func ParseConfigScope(text string) (s ConfigScope) {
	for _, flag := range slices.Backward(s.flags()) {
		text, *flag.set = strings.CutSuffix(text, flag.word)
	}
	s.Type = text
	return s
}

// ConfigKey is what the controllers save a version's Digests under, for one scope.
func ConfigKey(version, scope string) string { return version + " " + scope }
