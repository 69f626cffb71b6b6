package dispatch

import (
	"time"

	"larkspur/internal/base/wire"
)

// sample is what probes are made of. It is from a query that was scored, or until there is one, from the latest to come.
type sample struct {
	rows    wire.Rows
	renewAt time.Duration // 0 unless a model has scored it
}

func (s *sample) proven() bool { return s.renewAt != 0 }

func (s *sample) take(renewAt time.Duration, rows *wire.Rows) {
	kept := s.rows.Data[:0]
	s.rows, s.renewAt = rows.Slice(0, min(rows.Count, probeProducts)), renewAt
	s.rows.Data = append(kept, s.rows.Data...)
}
