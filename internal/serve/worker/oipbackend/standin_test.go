package oipbackend_test

import (
	"sync"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
)

// standIn makes one machine's orders in the leader's place.
type standIn struct {
	mu      sync.Mutex
	number  uint64
	ids     []string
	configs map[string]string // that are saved
}

// next makes an order for some versions.
func (s *standIn) next(ids []string) wire.Order {
	s.mu.Lock()
	s.number, s.ids = s.number+1, ids
	s.mu.Unlock()
	return s.latest()
}

func (s *standIn) latest() wire.Order {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := wire.Order{Number: s.number}
	for _, text := range s.ids {
		id, config := catalog.ParseModelID(text), s.configs[text]
		o.Versions = append(o.Versions, wire.Wanted{Name: id.Model, Version: id.Version, Config: wire.Digests(config), ConfigSaved: config != ""})
	}
	return o
}

// save keeps each version's first configuration, which makes a new order.
func (s *standIn) save(configs map[string]string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.configs == nil {
		s.configs = map[string]string{}
	}
	for id, digest := range configs {
		if s.configs[id] == "" {
			s.configs[id], s.number = digest, s.number+1
		}
	}
}
