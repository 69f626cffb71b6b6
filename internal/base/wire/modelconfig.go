package wire

import "larkspur/internal/base/node"

// A gateway asks a dispatcher for a version's configuration, and the dispatcher asks a worker. Nothing else carries one.
const (
	KindAskConfig byte = iota + 100 // a ModelConfig with only its Key
	KindConfig                      // the answer: a ModelConfig. A node that doesn't hold the version gives none.
)

// MaxConfigBytes bounds a ModelConfig's Stated.
const MaxConfigBytes = 1 << 20

// ModelConfig is what a model's server says under Triton's model configuration extension.
type ModelConfig struct {
	Key uint64 // Model.Key
	// Stated is an oip.Config. It is empty if the server states none.
	Stated string
}

// Send writes it as a frame of either kind.
func (m ModelConfig) Send(c node.Conn, kind byte) {
	b := c.Reserve(kind, 8+len(m.Stated), 0)
	le.PutUint64(b, m.Key)
	copy(b[8:], m.Stated)
}

// Parse reads a frame of either kind.
func (m *ModelConfig) Parse(b []byte) error {
	if len(b) < 8 || len(b) > 8+MaxConfigBytes {
		return ErrMalformed
	}
	m.Key, m.Stated = le.Uint64(b), string(b[8:])
	return nil
}
