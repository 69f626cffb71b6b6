// Command pastlimit shows what one dispatcher answers in time, as the load passes what its cores can carry. It plays the same
// steps on real processes or in the simulator. Run it from the root of the repository:
//
//	go run ./tools/pastlimit --bin ./larkspur bench market        # wide rows by unary gRPC, for 100 models, on one core
//	go run ./tools/pastlimit --bin ./larkspur sim peak            # IDs only, by the Go client
//	go run ./tools/pastlimit --bin ./larkspur sim peak-grpc --cores 4
//
// The pool is larger than one core can feed. The rate rises in steps of 25%, up to three times the limit. The limit is what was
// answered in time at the highest rate that had 90% in time. A bench wants an idle host of 32 cores, and about 3 minutes.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"larkspur/lab/report"
	"larkspur/lab/trial"
)

type options struct {
	Stage     string `arg:"" enum:"bench,sim" help:"bench or sim."`
	Load      string `arg:"" enum:"peak,peak-grpc,market" help:"peak, peak-grpc or market."`
	Bin       string `type:"existingfile" required:"" help:"The larkspur program."`
	Cores     int    `default:"1" help:"The dispatcher's own cores."`
	HostCores int    `default:"32" help:"For sim: all the cores of the host."`
	TLS       bool   `help:"Encrypt all traffic."`
}

var loads = map[string]struct {
	firstRate float64
	args      string
	pack      int
}{
	"market":    {5000, "scenarios/extra/market-one-zone.yaml --scale 0.15", 150},
	"peak":      {30000, "peak --scale 0.7", 400},
	"peak-grpc": {14000, "peak --scale 0.4 --protocol grpc", 400},
}

// Each step lasts runFor, and its first warmUp doesn't count.
const runFor, warmUp = 10 * time.Second, 3 * time.Second

func main() {
	var o options
	parsed := kong.Parse(&o)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := o.run(ctx)
	stop()
	parsed.FatalIfErrorf(err)
}

func (o *options) run(ctx context.Context) error {
	if o.Cores < 1 || o.HostCores <= o.Cores {
		return errors.New("--cores must be at least 1, and under --host-cores")
	}
	limit, worst, err := step(loads[o.Load].firstRate, func(rate float64) (float64, error) {
		r, err := o.play(ctx, rate)
		if err != nil {
			return 0, err
		}
		_, inTime := trial.Rates(r, warmUp)
		fmt.Printf("offered %7.0f  in time %7.0f  the dispatcher's cores %.2f", rate, inTime, r.DispatcherCores)
		if !r.Valid {
			fmt.Print("  invalid")
		}
		fmt.Println()
		return inTime, nil
	})
	if err == nil {
		fmt.Printf("%s: the limit is %.0f a second, and the worst flood left %.2f of it\n", o.Load, limit, worst/limit)
	}
	return err
}

func (o *options) play(ctx context.Context, rate float64) (*report.Result, error) {
	load := loads[o.Load]
	args := fmt.Sprintf("%s --dispatchers 1 --qps %.0f --duration %v", load.args, rate, runFor)
	t := trial.Trial{Binary: o.Bin, Args: strings.Fields(args), DispatcherCores: o.Cores, Pack: load.pack, TLS: o.TLS}
	if o.Stage == "sim" {
		return t.Sim(ctx, o.HostCores)
	}
	return t.Bench(ctx)
}

// step raises the rate until it is over three times the limit. It returns the limit, and the least that a higher rate left in time.
func step(rate float64, inTimeAt func(rate float64) (float64, error)) (limit, worst float64, err error) {
	var floods []float64
	for ; limit == 0 || rate <= 3*limit; rate *= 1.25 {
		inTime, err := inTimeAt(rate)
		switch {
		case err != nil:
			return 0, 0, err
		case inTime >= 0.9*rate:
			limit, floods = inTime, nil
		case limit == 0:
			return 0, 0, errors.New("even the first rate is past the limit")
		default:
			floods = append(floods, inTime)
		}
	}
	return limit, slices.Min(floods), nil
}
