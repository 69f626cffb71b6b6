package wire

// Naming says whether an answer may name the version that its worker has declared.
type Naming uint8

// The namings.
const (
	// Named says that the server names the version, or was made to load it by name, or that the operator has named it for this worker.
	Named Naming = iota
	// Unnamed says that none of those holds, or that the weights have since been seen to change. The answer then names UnknownVersion.
	Unnamed
)

// UnknownVersion is what an answer names in place of a version that can't be known. No rollout can give a version this name.
const UnknownVersion = "(unknown)"
