// Command registrar-soak fills three real registrars with IDs through the real reserver, restarts them, and resends IDs of every age. It fails
// if one wins twice. It plays the leader and the dispatchers itself, so it needs no machines:
//
//	go run ./tools/registrar-soak --bin ./larkspur --length 35m --at 31m=roll --at 33m=kill --at 35m=outage
//	go run ./tools/registrar-soak --bin ./larkspur --aged 30m --length 1m --at 20s=outage
//	go run ./tools/registrar-soak --bin ./larkspur --timed --length 4m --at 2m=roll
//	go run ./tools/registrar-soak --bin ./larkspur --rate 3000000 --loops 4 --length 100s
//
// At 300,000 plain IDs a second, each registrar takes 6 GB of memory and 11 GB of disk after 30 minutes.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/registrar"
)

type options struct {
	Bin         string        `required:"" type:"existingfile" help:"The larkspur binary."`
	Dir         string        `type:"existingdir" help:"Where to make the temporary folder. Default: the system's."`
	Rate        int           `default:"300000" help:"New IDs a second."`
	Resend      float64       `default:"0.01" help:"How many IDs are resent for each new one."`
	Timed       bool          `help:"Send IDs that carry their time."`
	Aged        time.Duration `help:"Begin with folders that have the plain IDs of so long, up to 30m."`
	Hurry       bool          `help:"Send small batches, as dispatchers do that are refusing queries."`
	Registrars  int           `default:"3" enum:"1,3" help:"How many there are. One is for profiles, and takes no fault but roll."`
	Length      time.Duration `default:"35m" help:"How long to run. It goes on until the last fault has ended."`
	At          []string      `placeholder:"TIME=FAULT" help:"A fault: roll (stop and start each in turn), kill (one), replace (one, on an empty folder), or outage (kill one, kill and restart another, and start the first once IDs win again)."`
	Dispatchers int           `default:"16" help:"How many reservers share the load."`
	Loops       int           `default:"1" help:"How many threads they share."`
	Within      time.Duration `default:"66ms" help:"How long a verdict may take."`
	Every       time.Duration `default:"1m" help:"How often to report."`
	Port        int           `default:"7200" help:"The first of the registrars' ports on loopback."`
}

func main() {
	var o options
	cli := kong.Parse(&o, kong.Description("Fill real registrars with IDs, restart them, and check that no ID wins twice."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.run(ctx)
	stop()
	cli.FatalIfErrorf(err)
}

type fault struct {
	at   time.Duration
	play func(*rig, context.Context) error
}

func (o *options) faults() (faults []fault, err error) {
	plays := map[string]func(*rig, context.Context) error{"roll": (*rig).roll, "kill": (*rig).kill, "replace": (*rig).replace, "outage": (*rig).outage}
	for _, text := range o.At {
		when, name, _ := strings.Cut(text, "=")
		at, err := time.ParseDuration(when)
		if err != nil || plays[name] == nil {
			return nil, fmt.Errorf("--at %s: give a time and roll, kill, replace or outage, as in 31m=roll", text)
		}
		if o.Registrars == 1 && name != "roll" {
			return nil, fmt.Errorf("--at %s needs three registrars", text)
		}
		faults = append(faults, fault{at, plays[name]})
	}
	return faults, nil
}

func (o *options) run(ctx context.Context) error {
	faults, err := o.faults()
	if err != nil {
		return err
	}
	if o.Loops < 1 || o.Dispatchers < o.Loops || o.Rate < o.Loops || o.Every <= 0 {
		return errors.New("--loops must be from 1 to --dispatchers and --rate, and --every above 0")
	}
	if o.Aged < 0 || o.Aged > registrar.Keep || o.Aged%time.Second != 0 || (o.Aged > 0 && o.Timed) {
		return errors.New("--aged must be whole seconds up to 30m, and is not for --timed")
	}
	dir, err := os.MkdirTemp(o.Dir, "registrar-soak")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	r := &rig{options: o, dir: dir, processes: make([]atomic.Pointer[process], o.Registrars)}
	if err := auth.Generate(r.credentials()); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer r.end(cancel)
	if err := r.begin(ctx); err != nil {
		return err
	}
	r.running.Go(func() { r.report(ctx) })
	err = r.play(ctx, faults)
	return errors.Join(err, r.judge())
}

func (r *rig) play(ctx context.Context, faults []fault) error {
	for _, f := range faults {
		if err := sleep(ctx, f.at-time.Since(r.began)); err != nil {
			return err
		}
		if err := f.play(r, ctx); err != nil {
			return err
		}
	}
	return sleep(ctx, r.Length-time.Since(r.began))
}

func sleep(ctx context.Context, length time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
	return ctx.Err()
}

// newLoop returns a loop that has yet to run.
func (r *rig) newLoop(role node.Role, name string) (*netloop.Loop, error) {
	credentials, err := auth.Load(r.credentials(), role)
	if err != nil {
		return nil, err
	}
	return netloop.New(netloop.Options{Self: node.Peer{Role: role, Name: name}, Credentials: credentials, AlwaysTLS: true, Log: slog.New(slog.DiscardHandler)})
}
