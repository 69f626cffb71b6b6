package wire

import (
	"slices"
	"strings"
)

// ConfigDigest identifies the configuration that a model version runs with on one machine. As text, its first three parts are joined
// by dashes and the rest by dots, as in "6f1c2a9b03d4e5f6-0a1b2c3d-99887766.1a2b3c4d.5e6f7a8b.0". It doesn't depend on the protocol
// by which the worker calls the server.
type ConfigDigest struct {
	// Settings is a hash of the server's configuration, less what Runtime covers and what only schedules calls. It must be equal on
	// every type of machine. It may also be NoSettings or HiddenSettings.
	Settings string
	// Runtime is a hash of what executes the model, such as ONNX Runtime or TensorRT. It must be equal within a type. If the server
	// shows no settings, it is a hash of the model's metadata.
	Runtime string
	// Start is the StartHash of the command that the worker has started the server with. It is empty if the worker started none.
	Start string

	// The rest must be equal on every type too, among the digests that have them. One that is empty says nothing, as all do in the
	// digests that earlier releases saved.

	// Details takes the place of Settings between types. It also covers the messages that are set but empty, and no usual file name.
	Details string
	// Reading is a hash of how the worker's flags turn a ranking query into the model's tensors. It is empty if the model takes none.
	Reading string
	// Batching has a 1 if the server may join several calls into one, or else a 0, and then a digit for each step of an ensemble. It
	// is empty if the model's rows are declared independent, since that then changes no score.
	Batching string
}

// Options returns the parts that may say nothing.
func (d ConfigDigest) Options() [3]string { return [...]string{d.Details, d.Reading, d.Batching} }

const (
	// NoSettings is the Settings of a server that has no call for its configuration, such as KServe or MLServer.
	NoSettings = "none"
	// HiddenSettings is the Settings of a server that has such a call, and refuses it.
	HiddenSettings = "hidden"
)

func (d ConfigDigest) String() string {
	options := d.Options()
	return strings.TrimRight(strings.TrimRight(d.Settings+"-"+d.Runtime+"-"+d.Start, "-")+"."+strings.Join(options[:], "."), ".")
}

// ParseConfigDigest is the inverse of String.
func ParseConfigDigest(text string) (d ConfigDigest) {
	text, options, _ := strings.Cut(text, ".")
	d.Details, options, _ = strings.Cut(options, ".")
	d.Reading, d.Batching, _ = strings.Cut(options, ".")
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

// Vouches reports whether a machine with a digest may answer for a version that has this set. Some members must have its first three
// parts, and it must fit those.
func (s Digests) Vouches(digest string) bool {
	if s.Has(digest) {
		return true
	}
	d := ParseConfigDigest(digest)
	var alike []ConfigDigest
	for _, text := range s.All() {
		if m := ParseConfigDigest(text); m.Settings == d.Settings && m.Runtime == d.Runtime && m.Start == d.Start {
			alike = append(alike, m)
		}
	}
	return len(alike) > 0 && d.Fits(alike)
}

// Fits reports whether each of a digest's Options is that of one of some others, unless it or all of theirs say nothing.
func (d ConfigDigest) Fits(others []ConfigDigest) bool {
	for i, own := range d.Options() {
		says := func(other ConfigDigest) bool { return other.Options()[i] != "" }
		agrees := func(other ConfigDigest) bool { return other.Options()[i] == own }
		if own != "" && slices.ContainsFunc(others, says) && !slices.ContainsFunc(others, agrees) {
			return false
		}
	}
	return true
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
