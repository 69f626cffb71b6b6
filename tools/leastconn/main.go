// Command leastconn puts HAProxy's least-connections balancing and larkspur, in turn, in front of the same model servers on
// machines of unequal speeds. It finds the highest rate at which each answers 99% of queries in time, and checks every score
// against a direct call. A machine is one core of this host. It needs haproxy, taskset and chrt, and no privileges.
//
//	go run ./tools/leastconn --bin bin/larkspur -- python examples/lightgbm/server.py model.txt --port=0 --per-row
package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	Server   []string      `arg:"" help:"The command that starts a model server and prints the model's http URL. The model takes one tensor of features."`
	Bin      string        `type:"existingfile" required:"" help:"The larkspur program."`
	Speeds   []float64     `default:"1,1,0.6,0.4" help:"Each machine's share of its core."`
	Products []int         `default:"15,250" help:"The products in a query. Each size is compared by itself."`
	Deadline time.Duration `default:"60ms" help:"When an answer is due."`
	Maxconn  []int         `default:"1,2,4,0" help:"HAProxy's limits on the requests that a server has open, with 0 for none. Each is tried, and the best counts."`
	Runs     int           `default:"3" help:"How often to measure each balancer."`
	Trial    time.Duration `default:"10s" help:"How long a rate must hold."`
	Seed     uint64        `default:"1" help:"The seed of the first run's traffic. The others count up from it."`
	Dir      string        `type:"path" help:"Keep the catalog, settings and logs here. Default: a temporary folder."`
}

// A balancer stands in front of the machines.
type balancer interface {
	fmt.Stringer
	// start returns the model's URL at the balancer, and a rate that it is expected to hold.
	start(products int) (url string, expected float64, err error)
	// view returns what it makes of the machines now, as the end of a line.
	view() string
	stop()
}

func main() {
	if len(os.Args) == 3 && os.Args[1] == stealCommand {
		steal(os.Args[2])
	}
	var o options
	kong.Parse(&o).FatalIfErrorf(o.run())
}

// Validate is called by kong.
func (o *options) Validate() error {
	switch {
	case len(o.Speeds) == 0 || slices.ContainsFunc(o.Speeds, func(s float64) bool { return !(s >= 0.1 && s <= 1) }):
		return errors.New("--speeds must be from 0.1 to 1")
	case !o.hasProducts() || o.Runs < 1 || min(o.Trial, o.Deadline) <= 0:
		return errors.New("--products, --runs, --trial and --deadline must be over 0")
	case slices.ContainsFunc(o.Maxconn, func(n int) bool { return n < 0 }):
		return errors.New("--maxconn needs numbers of 0 or more")
	}
	return nil
}

func (o *options) hasProducts() bool { return len(o.Products) > 0 && slices.Min(o.Products) >= 1 }

func (o *options) run() (err error) {
	if o.Dir == "" {
		o.Dir, err = os.MkdirTemp("", "leastconn-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(o.Dir)
	}
	r, err := newRig(o)
	if err != nil {
		return err
	}
	for _, products := range o.Products {
		if err := r.compare(products); err != nil {
			return err
		}
	}
	return nil
}

// compare measures the balancers in turn, in the opposite order for each next seed.
func (r *rig) compare(products int) error {
	queries, err := drawQueries(r.machines[0].url, products, r.Seed)
	if err != nil {
		return err
	}
	var ratios []float64
	for seed := r.Seed; seed < r.Seed+uint64(r.Runs); seed++ {
		if err := r.profile(); err != nil { // anew, since a shared host's speed drifts
			return err
		}
		balancers := []balancer{&larkspur{rig: r}}
		for _, maxconn := range r.Maxconn {
			balancers = append(balancers, &haproxy{rig: r, maxconn: maxconn})
		}
		if seed%2 == 0 {
			slices.Reverse(balancers)
		}
		var ours, theirs float64
		for _, b := range balancers {
			fmt.Printf("%d products, seed %d, %s\n", products, seed, b)
			rate, err := r.capacity(b, queries, products, seed)
			if err != nil {
				return fmt.Errorf("%s: %w", b, err)
			}
			if _, ok := b.(*larkspur); ok {
				ours = rate
			} else {
				theirs = max(theirs, rate)
			}
		}
		fmt.Printf("%d products, seed %d: larkspur %.0f a second, HAProxy %.0f\n", products, seed, ours, theirs)
		ratios = append(ratios, ours/theirs)
	}
	fmt.Printf("%d products: larkspur holds %.2f times HAProxy's rate\n", products, ratios)
	return nil
}

// capacity finds the highest rate that holds. It tries the expected one first, which for larkspur is its planned rating.
// Then it takes steps until one rate has held and one has failed, and halves the gap between them.
func (r *rig) capacity(b balancer, queries []query, products int, seed uint64) (held float64, err error) {
	const step, precision = 1.08, 1.021 // two halvings of a step reach the precision
	url, rate, err := b.start(products)
	defer b.stop()
	if err != nil {
		return 0, err
	}
	load, err := newLoad(url, queries, r.Deadline, seed)
	if err != nil {
		return 0, err
	}
	defer load.client.Close()
	fmt.Printf("  expected: %.0f a second\n", rate)
	for failed := 0.0; rate >= 1 && (failed == 0 || failed > held*precision); {
		before := r.cpu()
		t := load.offer(rate, r.Trial)
		if t.wrong > 0 {
			return 0, fmt.Errorf("%d answers differ from the direct call's", t.wrong)
		}
		fmt.Printf("  %6.0f a second: %s; %s%s\n", rate, &t, r.cpu().since(before), b.view())
		if t.held() {
			held = rate
		} else {
			failed = rate
		}
		switch {
		case failed == 0:
			rate *= step
		case held == 0:
			rate /= step
		default:
			rate = (held + failed) / 2
		}
	}
	return held, nil
}
