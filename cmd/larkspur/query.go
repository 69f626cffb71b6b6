package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"larkspur/client"
	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/admin"
	"larkspur/internal/serve/oip"
)

func init() {
	register("query", groupOperate, "Ask for the scores of some products.", &queryCommand{})
}

type queryCommand struct {
	operatorFlags
	modelFlag
	Products    []uint64      `arg:"" optional:"" help:"The products' IDs. Default: 1 2 3."`
	Shopper     uint64        `default:"42" help:"The shopper's ID."`
	Features    []float32     `xor:"features" placeholder:"X" help:"The same number of FP32 values for each product, one product after another."`
	Features64  []float64     `xor:"features" name:"features64" placeholder:"X" help:"The same, in FP64."`
	Request     string        `xor:"features" placeholder:"FILE" help:"Send the model's own tensors: the JSON body of a REST request. Flags give its ID, shopper and deadline."`
	ID          string        `help:"The query's ID. Default: a fresh one."`
	Deadline    time.Duration `default:"60ms" help:"How long the answer may take."`
	LeastScored float64       `default:"1" placeholder:"SHARE" help:"The least share of the products to score, from the first on, in place of a refusal."`
	Top         int           `placeholder:"K" help:"Ask for only that many of the best products."`
	TokenFile   string        `env:"LARKSPUR_TOKEN_FILE" type:"existingfile" placeholder:"FILE" help:"A file that holds a tenant's token. Default: the cluster's client token."`
	Dispatchers []string      `env:"LARKSPUR_DISPATCHERS" placeholder:"ADDR" help:"Some dispatchers' addresses. Default: ask the controllers."`
}

// exactScore is a score that goes into JSON even if it is NaN or infinite.
type exactScore float64

func (s exactScore) MarshalJSON() ([]byte, error) { return oip.AppendFloat(nil, float64(s)), nil }

// Validate is called once the flags have been parsed.
func (c *queryCommand) Validate() error {
	if c.Request != "" && len(c.Products) > 0 {
		return errors.New("--request holds the whole query, so it takes no products")
	}
	return cmp.Or(wire.CheckLeastScored(c.LeastScored), wire.CheckTop(c.Top))
}

func (c *queryCommand) Run(ctx context.Context) error {
	var out struct {
		client.Result
		// Exact replaces Scores, so that a reader which parses doubles gets the very same numbers.
		Exact []exactScore `json:"scores"`
		// Tensors replaces Outputs, whose elements are raw bytes.
		Tensors      []outputJSON `json:"outputs,omitempty"`
		Milliseconds float64      `json:"ms"`
	}
	if len(c.Products) == 0 && c.Request == "" {
		c.Products = []uint64{1, 2, 3}
	}
	id := catalog.ParseModelID(c.Model)
	q := client.Query{
		ID: c.ID, Shopper: c.Shopper, Products: c.Products, Features: c.Features, Features64: c.Features64, Deadline: c.Deadline,
		Model: id.Model, ModelVersion: id.Version, LeastScored: c.LeastScored, TopK: c.Top,
	}
	if c.Request != "" {
		q.HasShopper = true
		if err := readRequest(c.Request, &q); err != nil {
			return c.print(nil, err, nil)
		}
	}
	conn, err := c.dial(ctx)
	if err == nil {
		start := time.Now()
		out.Result, err = conn.Score(ctx, q)
		out.Milliseconds = float64(time.Since(start).Microseconds()) / 1000
		conn.Close()
	}
	for i, score := range out.Scores {
		out.Exact = append(out.Exact, exactScore(score))
		if out.Scores64 != nil {
			out.Exact[i] = exactScore(out.Scores64[i])
		}
	}
	out.Scores64 = nil
	if err == nil {
		out.Tensors, err = outputsAsJSON(out.Outputs)
	}
	return c.print(out, err, func(t table) {
		if out.Tensors == nil {
			t.row("PRODUCT\tSCORE")
		} else {
			t.row("OUTPUT\tTYPE\tSHAPE\tDATA")
		}
		for _, o := range out.Tensors {
			t.row("%s\t%s\t%v\t%s", o.Name, o.Datatype, o.Shape, o.Data)
		}
		for i, score := range out.Exact {
			if out.Positions != nil {
				i = out.Positions[i]
			}
			t.row("%d\t%v", c.Products[i], score)
		}
		if out.Positions != nil && out.Tensors != nil {
			t.row("\nthey are for the rows %v", out.Positions)
		}
		if out.Stages != nil {
			t.row("\n%s", describeStages(&out.Result))
		} else if out.Short && c.Request != "" {
			t.row("\na short answer: there was room for %d rows", out.Scored)
		} else if out.Short {
			t.row("\na short answer: there was room for %d of the %d products", out.Scored, len(c.Products))
		}
		t.row("\nquery %s: answered in %.1f ms by %s, on version %d, with model %s/%s",
			out.ID, out.Milliseconds, out.Dispatcher, out.Version, out.Model, out.ModelVersion)
	})
}

func describeStages(r *client.Result) string {
	var calls []string
	for _, s := range r.Stages {
		calls = append(calls, fmt.Sprintf("%s/%s scored %d", s.Model, s.ModelVersion, s.Scored))
	}
	text := strings.Join(calls, ", then ")
	if r.Short {
		text += "; there was no room for more"
	}
	if r.FellBack {
		text += "; the fallback has answered"
	}
	return text
}

func (c *queryCommand) dial(ctx context.Context) (*client.Client, error) {
	target, err := c.target()
	to := client.Config{Addrs: c.Dispatchers}
	if len(to.Addrs) == 0 {
		if err != nil {
			return nil, err
		}
		list, err := dispatchersOf(ctx, target)
		if err != nil {
			return nil, err
		}
		for _, d := range list {
			to.Addrs = append(to.Addrs, d.Addr)
		}
	}
	ca, noCA := os.ReadFile(filepath.Join(target.Credentials, auth.CAFile))
	token, noToken := os.ReadFile(cmp.Or(c.TokenFile, filepath.Join(target.Credentials, auth.TokenFile(node.Client))))
	missing := errors.Join(noCA, noToken)
	if missing == nil {
		to.CA, to.Token = ca, string(token)
	} else if c.TokenFile != "" {
		return nil, missing
	}
	conn, err := client.Dial(ctx, to)
	if err != nil {
		return nil, errors.Join(err, missing) // loopback needs no credentials, so they are missed only now
	}
	return conn, nil
}

// dispatchersOf lists a cluster's dispatchers. Those that `up` published need no controller to be found.
func dispatchersOf(ctx context.Context, t admin.Target) ([]config.Dispatcher, error) {
	if len(t.Dispatchers) > 0 {
		return t.Dispatchers, nil
	}
	status, err := admin.NewClient(t).Status(ctx)
	var list []config.Dispatcher
	for _, d := range status.Dispatchers {
		list = append(list, config.Dispatcher{Name: d.Name, Addr: d.Addr, HTTP: d.HTTP, GRPC: d.GRPC})
	}
	return list, err
}
