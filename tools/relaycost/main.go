// Command relaycost measures the CPU that a dispatcher takes to relay a query, beside a tuned HAProxy and a bare relay.
//
// All three get the same queries on the same cores, in turn, and every score is checked. Its ports are fixed, so run it
// through tools/haproxy-compare, which gives it a network namespace.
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
	Features        []int         `default:"0,32,128,300" help:"The features of each product. Each size is compared by itself."`
	Products        int           `default:"244" help:"The products in a query."`
	RequestBytes    int           `help:"What each query carries once."`
	Protocol        []string      `default:"grpc,go" enum:"grpc,stream,rest,go,proxy" help:"How larkspur is called: unary gRPC, a gRPC stream, REST with binary tensors, the Go client, or unary gRPC to a proxy, whose own CPU is then shown. Its peers are called by gRPC."`
	Peers           []string      `default:"haproxy,relay" enum:"haproxy,relay,none" help:"What to compare with. The relay copies bytes between connections, on crypto/tls if that is on."`
	IDs             bool          `name:"ids" default:"true" negatable:"" help:"Give each query an ID of its own, which the registrars must grant. Without one, larkspur generates it."`
	TLS             bool          `help:"Use TLS on both sides."`
	Cores           int           `default:"1" help:"The cores for the dispatcher or its peer. Callers, workers and servers share the others."`
	Machines        int           `default:"4" help:"The machines behind the dispatcher. Each takes 1 ms a call."`
	Slots           int           `default:"4" help:"The slots of each."`
	Real            bool          `help:"Put a gRPC model server behind the workers, in place of simulated machines."`
	Open            int           `help:"How many queries to keep open. Default: enough to keep the cores busy."`
	Time            time.Duration `default:"1500ms" help:"How long each measurement takes."`
	Runs            int           `default:"1" help:"How often to measure each."`
	Flood           []float64     `placeholder:"TIMES,..." help:"Then offer larkspur these multiples of what its cores carried, whatever it answers, and count the outcomes."`
	Carried         float64       `placeholder:"RATE" help:"The queries a second that --flood multiplies. Default: as measured."`
	Causes          bool          `help:"Show why each flood's queries were refused."`
	Idle            bool          `default:"true" negatable:"" help:"Also measure the latency that an idle cluster adds to a direct call, at the first size."`
	Bin             string        `type:"path" help:"The larkspur program. Default: this checkout's. The Go client is always this checkout's, and must speak its protocol."`
	IgnoresFeatures bool          `help:"That program's simulated scores ignore features, as those of release 0.4 do."`
	Profile         string        `type:"path" placeholder:"DIR" help:"Write the dispatcher's CPU profiles into this folder, one for each size and one when idle."`
	Dir             string        `type:"path" help:"Keep the settings and logs here. Default: a temporary folder."`

	Server  string `hidden:"" required:"" help:"The program of tools/bare-grpc."`
	TLSHost string `hidden:"" required:"" help:"An address of this host outside 127/8."`
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == relayCommand {
		fmt.Fprintln(os.Stderr, serveRelay(os.Args[2:]))
		os.Exit(1)
	}
	var o options
	kong.Parse(&o, kong.Name("haproxy-compare")).FatalIfErrorf(o.run())
}

// Validate is called by kong.
func (o *options) Validate() error {
	switch {
	case len(o.Features) == 0 || min(slices.Min(o.Features), o.RequestBytes, o.Open) < 0:
		return errors.New("--features, --request-bytes and --open need numbers of 0 or more")
	case min(o.Products, o.Cores, o.Machines, o.Slots, o.Runs) < 1 || o.Time <= 0:
		return errors.New("--products, --cores, --machines, --slots, --runs and --time must be over 0")
	case o.Carried < 0 || (len(o.Flood) > 0 && slices.Min(o.Flood) <= 0):
		return errors.New("--flood and --carried need numbers over 0")
	case !o.IDs && slices.Contains(o.Protocol, "stream"):
		return errors.New("a stream's answers are told apart by their IDs, so leave out --no-ids")
	case o.Real && o.RequestBytes > 0:
		return errors.New("the model server of --real declares no request bytes, so leave out --request-bytes")
	}
	return nil
}

func (o *options) run() (err error) {
	if o.Dir == "" {
		o.Dir, err = os.MkdirTemp("", "relaycost-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(o.Dir)
	}
	r, err := newRig(o)
	if err != nil {
		return err
	}
	fmt.Printf("%d products a query; IDs %v; TLS %v; measured on cores %s, with the rest on %s\n",
		o.Products, o.IDs, o.TLS, list(r.measuredCores), list(r.otherCores))
	fmt.Println(heading)
	for _, features := range o.Features {
		if err := r.compare(features); err != nil {
			return err
		}
	}
	if o.Idle {
		return r.compareIdle(o.Features[0])
	}
	return nil
}
