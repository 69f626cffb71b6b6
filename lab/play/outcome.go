package play

import (
	"errors"
	"io"
	"os"
	"time"

	"larkspur/lab/check"
	"larkspur/lab/misses"
	"larkspur/lab/record"
)

// Outcome is what happened, ready to be judged. After an idle play it has only Facts.
type Outcome struct {
	Run    *record.Run
	Zero   time.Duration // the run's time 0, on the player's clock
	Tally  *check.Tally
	Facts  *record.Facts
	Misses misses.Seconds
	// ScoredBy counts the predictions by the NAME/VERSION that they name. It is nil unless the scenario has more than one.
	ScoredBy map[string]uint64
	// CapacityQPS is set after a search. The rest then describes the trial that confirmed it.
	CapacityQPS *float64

	crossings record.Crossings
	rows      []string
	held      bool
}

func (o *Outcome) addScoredBy(counts map[string]uint64) {
	for id, n := range counts {
		if o.ScoredBy == nil {
			o.ScoredBy = map[string]uint64{}
		}
		o.ScoredBy[id] += n
	}
}

// WriteRecord writes the run's record. The play must have had a Folder.
func (o *Outcome) WriteRecord(out io.Writer) error {
	w := record.NewWriter(out, o.Run)
	for _, path := range o.rows {
		part, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(w.Merge(part), part.Close()); err != nil {
			return err
		}
	}
	w.Facts(o.Facts)
	return w.Close()
}
