package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/profile"
	"larkspur/internal/serve/worker/oipbackend"
)

func init() {
	register("profile", groupOperate, "Measure a model server's curve, noise and knee, and print a catalog.", &profileCmd{})
}

type profileCmd struct {
	Model        string        `arg:"" help:"The model's URL, such as http://127.0.0.1:8000/v2/models/ranker. It must have no other load."`
	Type         string        `required:"" placeholder:"NAME" help:"What to call this type of machine."`
	USDPerHour   float64       `required:"" name:"usd-per-hour" help:"What one costs."`
	Largest      int           `default:"1000" help:"The largest batch, in products."`
	Slots        int           `default:"1" help:"How many batches the server runs side by side."`
	Features     int           `help:"Features for each product. Default: what the model declares."`
	QuerySize    int           `default:"64" placeholder:"N" help:"Products in a usual query, for a model whose queries can't share a call. Default: 64."`
	Repeats      int           `default:"20" help:"How often to time each size."`
	Duty         float64       `default:"0.25" help:"How busy to keep the server while its curve is timed. It must be below any knee."`
	Soak         time.Duration `default:"20s" help:"How long to look for a knee. 0 doesn't look."`
	ModelVersion string        `placeholder:"VERSION" help:"The model's version, if its server names none and its workers will."`
	JSON         bool          `help:"Print the catalog as JSON, with times in nanoseconds and prices in millionths."`
	tensorFlags
}

// Validate is called by kong.
func (c *profileCmd) Validate() error {
	switch {
	case c.Largest < 1 || c.Largest > 100*wire.MaxProducts || c.Largest*4*(1+c.Features) > 4*wire.MaxRowBytes:
		return fmt.Errorf("--largest must be from 1 to %d, and its features must fit in %d MB", 100*wire.MaxProducts, 4*wire.MaxRowBytes>>20)
	case c.Slots < 1 || c.Slots > 1024:
		return errors.New("--slots must be from 1 to 1024")
	case c.Features < 0 || c.Features > wire.MaxFeatures:
		return fmt.Errorf("--features must be from 0 to %d", wire.MaxFeatures)
	case c.QuerySize < 1:
		return errors.New("--query-size must be 1 or more")
	case c.Repeats < 2:
		return errors.New("--repeats must be 2 or more")
	case !(c.Duty >= 0.01 && c.Duty <= 1):
		return errors.New("--duty must be from 0.01 to 1")
	case c.Soak < 0:
		return errors.New("--soak can't be negative")
	}
	return nil
}

func (c *profileCmd) Run(ctx context.Context) error {
	if catalog.FromUSD(c.USDPerHour) < 1 {
		return errors.New("--usd-per-hour must be more than 0")
	}
	model, err := c.connect(ctx, c.Model, c.ModelVersion)
	if err != nil {
		return err
	}
	defer model.Close()
	features := cmp.Or(c.Features, model.Features())
	if features < 0 {
		return errors.New("the model doesn't say what it takes: pass --features, or name a sample_file in its URL")
	}
	s, err := c.study(ctx, model, features, c.Largest)
	if err == nil && s.weight.Largest < s.largest {
		fmt.Fprintf(os.Stderr, "timing batches of up to %d products, in place of --largest: a query's inputs may take %d MiB, and a batch's outputs %d MiB\n",
			s.weight.Largest, wire.MaxRowBytes>>20, wire.MaxAnswerBytes>>20)
		s, err = c.study(ctx, model, features, s.weight.Largest)
	}
	if err != nil {
		return err
	}
	model = s.model
	if whyWhole := model.WhyWhole(); whyWhole != nil {
		fmt.Fprintln(os.Stderr, "queries go whole, so each takes a call of its own:", whyWhole)
	}
	if model.GuessesSize() {
		fmt.Fprintf(os.Stderr, "each query of this model takes a call of its own; timing queries of %d products (--query-size)\n", c.QuerySize)
	}
	limitThreads(c.Slots)
	ctx, stopWorker := context.WithCancel(ctx)
	defer stopWorker()
	timer, err := profile.ThroughWorker(ctx, model.Score, c.Slots)
	if err != nil {
		return err
	}
	t, err := profile.Measure(ctx, profile.Live(timer, s.batches), profile.Options{
		Largest: s.largest, Slots: c.Slots, Repeats: c.Repeats, Duty: c.Duty, Soak: c.Soak,
		Progress: func(stage string) { fmt.Fprintln(os.Stderr, stage) },
	})
	if err != nil {
		return err
	}
	t.Name, t.Price, t.Whole = c.Type, catalog.FromUSD(c.USDPerHour), model.Whole()
	measured := catalog.Catalog{Name: t.Name, Features: features, Bytes: s.weight.Bytes, Real: true, Types: []catalog.Type{t}}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(measured)
	}
	_, err = fmt.Print(profile.YAML(&measured))
	return err
}

// studied is a model that is ready to be timed in batches of up to largest products.
type studied struct {
	model   *oipbackend.Model
	batches profile.Batches
	largest int
	weight  profile.Weight
}

// study finds out which queries a model takes, and weighs them.
func (c *profileCmd) study(ctx context.Context, unprobed *oipbackend.Model, features, largest int) (studied, error) {
	trial := oipbackend.Trial{Shopper: 1, Product: 1, Features: make([]float64, features)}
	model, err := unprobed.Probe(ctx, largest, &trial)
	if err == nil {
		err = model.Untried() // what it would time is then no caller's query
	}
	if err != nil {
		return studied{}, err
	}
	s := studied{model: model, largest: model.Largest(largest)}
	s.batches = func(products int) []wire.Rows { return model.Sample(products, c.QuerySize) }
	if !model.OwnSample() {
		ranking := profile.Ranking(max(largest, model.Fit(1)), features, model.Precision())
		s.batches = func(products int) []wire.Rows { return ranking(model.Fit(products)) }
	}
	s.weight, err = profile.Weigh(ctx, model.Score, s.batches, s.largest)
	return s, err
}
