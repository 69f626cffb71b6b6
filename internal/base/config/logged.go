package config

// Logged counts what has become of the queries that were sampled for the prediction log.
type Logged struct {
	// Written are in a finished file.
	Written uint64 `json:"written,omitempty"`
	// NoMemory found the log's memory full, since the disk is too slow, or were too large for it.
	NoMemory uint64 `json:"no_memory,omitempty"`
	// Failed could not be written, as on a full disk.
	Failed uint64 `json:"failed,omitempty"`
}

// Add adds the counts of another.
func (l *Logged) Add(other Logged) {
	l.Written, l.NoMemory, l.Failed = l.Written+other.Written, l.NoMemory+other.NoMemory, l.Failed+other.Failed
}
