package blame

import (
	"time"

	"larkspur/internal/base/wire"
)

// A control is a probe with a caller's rows that the version has scored, which the worker changes slightly so that no cache has them.
// A witness that scores it is well (see Trial). Neither a trial batch nor another caller's query shows that, since a sick server may
// answer those from a cache.
const (
	// A version keeps the rows of one part for controls. It takes newer ones every specimenEvery, and much smaller ones at once.
	specimenEvery = time.Second
	// specimenLasts is how long rows show that some machine of the version is well.
	specimenLasts = time.Minute
	// Rows of over usualSpecimenBytes are renewed as much more seldom, and all versions together keep at most mostLargeSpecimens of those.
	usualSpecimenBytes, mostLargeSpecimens = 1 << 20, 64 << 20
)

// Specimen is the rows for a version's controls.
type Specimen struct {
	rows    wire.Rows
	bytes   int
	unsplit bool
	at      time.Duration
}

// Products is 0 if it has no rows yet.
func (s *Specimen) Products() int { return s.rows.Count }

// IsFresh reports whether some machine of the version has lately scored a query.
func (s *Specimen) IsFresh(now time.Duration) bool {
	return s.rows.Count > 0 && now-s.at <= specimenLasts
}

// Wants reports whether rows of so many products, which have just been scored, should be offered to Keep.
func (s *Specimen) Wants(now time.Duration, products int) bool {
	return s.rows.Count == 0 || now-s.at >= specimenEvery*time.Duration(1+s.bytes/usualSpecimenBytes) || 2*products <= s.rows.Count
}

// Keep copies rows, if there is room. unsplit says that they are a whole query. others sums LargeBytes over the cell's other versions.
func (s *Specimen) Keep(now time.Duration, rows wire.Rows, unsplit bool, others func() int) {
	if size := rows.PayloadBytes(); size <= usualSpecimenBytes || size+others() <= mostLargeSpecimens {
		rows.MoveTo(make([]byte, size))
		*s = Specimen{rows, size, unsplit, now}
	}
}

// LargeBytes is its size if that counts against the bound for all versions, and otherwise 0.
func (s *Specimen) LargeBytes() int {
	if s.bytes <= usualSpecimenBytes {
		return 0
	}
	return s.bytes
}

// Control returns the batch to send.
func (s *Specimen) Control() *wire.Batch {
	return &wire.Batch{Control: true, Unsplit: s.unsplit, Parts: []wire.Rows{s.rows}}
}
