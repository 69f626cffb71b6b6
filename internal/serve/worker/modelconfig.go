package worker

import "larkspur/internal/base/wire"

// Configured is a Backend whose server may state its models' configurations.
type Configured interface {
	// Config returns the wire.ModelConfig.Stated of a version that the backend holds.
	Config(wire.Model) string
}

// tellConfig answers a wire.KindAskConfig, if the machine holds that version.
func (l *link) tellConfig(body []byte) error {
	var m wire.ModelConfig
	if err := m.Parse(body); err != nil {
		return err
	}
	for _, v := range l.w.queue.store.held {
		if v.model.Key() != m.Key {
			continue
		}
		if backend, ok := l.w.options.Backend.(Configured); ok {
			m.Stated = backend.Config(v.model)
		}
		m.Send(l.conn, wire.KindConfig)
	}
	return nil
}
