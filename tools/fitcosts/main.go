// Command fitcosts fits the simulator's prices for CPU time to real runs. Run it from the root of the repository:
//
//	go run ./tools/fitcosts measure --bin ./larkspur > lab/cost/measured.csv   # on an idle host of 32 cores; 20 minutes
//	go run ./tools/fitcosts fit
//
// docs/simulator.md describes the method.
package main

import (
	"context"
	"os"
	"os/signal"

	"github.com/alecthomas/kong"
)

func main() {
	var commands struct {
		Measure measureCommand `cmd:"" help:"Play the runs of runs.go on real processes, and print what each kind of loop did and used."`
		Fit     fitCommand     `cmd:"" help:"Fit the prices to those rows, write the table, and print its errors."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	parsed := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	err := parsed.Run()
	stop()
	parsed.FatalIfErrorf(err)
}
