package bench

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/check"
	"larkspur/lab/cloud"
	"larkspur/lab/host"
	"larkspur/lab/load"
	"larkspur/lab/misses"
	"larkspur/lab/play"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// report is any line that a role writes to its standard output.
type report struct {
	Addr   string `json:"addr,omitempty"`   // it listens
	Ready  bool   `json:"ready,omitempty"`  // it does its job
	Voting bool   `json:"voting,omitempty"` // the same, from a registrar

	Version uint64 `json:"version,omitempty"` // a dispatcher uses it
	Hash    string `json:"hash,omitempty"`

	Saved  *play.Saving `json:"saved,omitempty"`
	Leader *bool        `json:"leader,omitempty"`
	Term   uint64       `json:"term,omitempty"`

	Totals *check.Totals     `json:"totals,omitempty"` // a load generator's progress
	Bytes  map[string]uint64 `json:"bytes,omitempty"`  // that it has exchanged with each peer since its last such line
	Answer *answer           `json:"answer,omitempty"`
}

// order is a line for the control pipe of the cloud or a load generator. Each gets one answer, in turn.
type order struct {
	Reclaim   *cloud.Reclaim  `json:"reclaim,omitempty"`
	Price     *scenario.Price `json:"price,omitempty"`
	SpotPrice *scenario.Price `json:"spot_price,omitempty"`
	LoseZone  *lostZone       `json:"lose_zone,omitempty"`

	Run  *record.Run   `json:"run,omitempty"`
	Zero time.Duration `json:"zero,omitempty"` // on the host's Clock
	Rows bool          `json:"rows,omitempty"` // keep them
}

type answer struct {
	Error    string            `json:"error,omitempty"`
	Warned   []string          `json:"warned,omitempty"`
	Tally    *check.Tally      `json:"tally,omitempty"`
	Misses   misses.Seconds    `json:"misses,omitempty"`
	ScoredBy map[string]uint64 `json:"scored_by,omitempty"`
}

func say(out io.Writer, r report) {
	_ = json.NewEncoder(out).Encode(r) // it fails only if the parent has gone, which ends this process too
}

func reply(out io.Writer, a answer, err error) {
	if err != nil {
		a.Error = err.Error()
	}
	say(out, report{Answer: &a})
}

// ServeCloud returns the function that obeys a cloud's control pipe.
func ServeCloud(c *cloud.Cloud, out io.Writer) func(line []byte) {
	return func(line []byte) {
		var o order
		var a answer
		err := json.Unmarshal(line, &o)
		switch {
		case err != nil:
		case o.Reclaim != nil:
			a.Warned, err = c.Reclaim(*o.Reclaim)
		case o.SpotPrice != nil:
			a.Warned, err = c.SetSpotPrice(o.SpotPrice.Type, o.SpotPrice.Price)
		case o.LoseZone != nil:
			err = c.LoseZone(o.LoseZone.Zone, o.LoseZone.For)
		case o.Price != nil:
			err = c.SetPrice(o.Price.Type, o.Price.Price)
		default:
			err = errors.New("the order is not for a cloud")
		}
		reply(out, a, err)
	}
}

// ServeLoad returns the function that obeys a load generator's control pipe. Rows is the file to keep them in.
func ServeLoad(env node.Env, g *load.Generator, rows string, out io.Writer) func(line []byte) {
	var connecting node.Timer
	connecting = node.Every(env, 20*time.Millisecond, func() {
		if g.Ready() {
			connecting.Set(node.Never)
			say(out, report{Ready: true})
		}
	})
	return func(line []byte) {
		var o order
		if err := json.Unmarshal(line, &o); err != nil || o.Run == nil {
			reply(out, answer{}, errors.Join(errors.New("the order is not for a load generator"), err))
			return
		}
		tally := check.NewTally(o.Run)
		sink, finish := record.Sink(tally), func() error { return nil }
		if o.Rows {
			file, err := os.Create(rows)
			if err != nil {
				reply(out, answer{}, err)
				return
			}
			w := record.NewWriter(file, o.Run)
			sink, finish = record.Tee{tally, w}, func() error { return errors.Join(w.Close(), file.Close()) }
		}
		zero := env.Now() + o.Zero - host.Clock()
		var progress node.Timer
		progress = env.NewTimer(func() {
			// On the whole second: reports that drifted would fall out of step with the lines that show them.
			progress.Set(zero + (env.Now() - zero).Truncate(time.Second) + time.Second)
			say(out, report{Totals: &tally.Totals})
		})
		progress.Set(zero + time.Second)
		g.Play(o.Run, zero, sink, func() {
			progress.Set(node.Never)
			reply(out, answer{Tally: tally, Misses: g.Misses(), ScoredBy: g.ScoredBy()}, finish())
		})
	}
}
