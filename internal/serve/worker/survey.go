package worker

import (
	"encoding/json"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// Surveyor is a Backend that can show the weights behind a version's name.
type Surveyor interface {
	// Survey takes the fingerprint of a version that the backend holds. It calls done on the node's goroutine, unless it fails, or
	// isn't sure of the name.
	Survey(m wire.Model, done func(wire.Fingerprint))
}

// tellSurvey answers a wire.KindAskSurvey, if the machine holds that version.
func (l *link) tellSurvey(body []byte) error {
	var asked wire.Survey
	if err := json.Unmarshal(body, &asked); err != nil {
		return err
	}
	backend, ok := l.w.options.Backend.(Surveyor)
	for _, v := range l.w.queue.store.held {
		if ok && v.model.Key() == asked.Key {
			backend.Survey(v.model, func(f wire.Fingerprint) {
				node.SendJSON(l.conn, wire.KindSurvey, wire.Survey{Key: asked.Key, Fingerprint: f})
			})
		}
	}
	return nil
}
