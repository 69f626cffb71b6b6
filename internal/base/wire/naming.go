package wire

// Naming says how far a worker knows that the weights which scored a batch are those of the version that it has declared.
type Naming uint8

// The namings.
const (
	// Named says that the server names the version, or was made to load it, or that the operator names it and nothing says otherwise.
	Named Naming = iota
	// Assumed says that nobody names it, so it is taken for the cluster's only version. Beside others it may be any of them.
	Assumed
	// Doubted says that the server names none, and may no longer have the weights that the name was given to.
	Doubted
)

// UnknownVersion is what an answer names in place of a version that can't be known. No rollout can give a version this name.
const UnknownVersion = "(unknown)"
