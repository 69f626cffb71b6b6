package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/profile"
	"larkspur/internal/serve/oip/codec"
	"larkspur/internal/serve/worker/oipbackend"
)

func init() {
	register("profile", groupOperate, "Measure a model server's slots, curve, noise and knee, and print a catalog.", &profileCmd{})
}

// mostUseful ends the search for the largest batch.
const mostUseful = 128 * profile.UsualLargest

type profileCmd struct {
	Model        string        `arg:"" help:"The model's URL, such as http://127.0.0.1:8000/v2/models/ranker. It must have no other load."`
	Type         string        `required:"" placeholder:"NAME" help:"What to call this type of machine."`
	USDPerHour   float64       `required:"" name:"usd-per-hour" help:"What one costs."`
	Largest      int           `placeholder:"N" help:"The largest batch, in products. Default: the largest that is of use."`
	Slots        int           `placeholder:"N" help:"How many batches the server runs side by side. Default: the best number."`
	Features     int           `help:"Features for each product. Default: what the model declares."`
	QuerySize    int           `default:"64" placeholder:"N" help:"Products in a usual query, with which the slots are tried. Default: 64."`
	IDs          uint64        `name:"ids" placeholder:"N" help:"Send random IDs below N, all of which the model must accept. Default: those of the sample_file, or else only 0 and 1."`
	Repeats      int           `placeholder:"N" help:"How often to time each size. Default: 20, or at least 8 if that takes over 30 s."`
	Duty         float64       `default:"0.25" help:"How busy to keep the server while its curve is timed. It must be below any knee."`
	Soak         time.Duration `default:"20s" help:"How long to look for a knee. 0 doesn't look."`
	ModelVersion string        `placeholder:"VERSION" help:"The model's version, if its server names none and its workers will."`
	JSON         bool          `help:"Print the catalog as JSON, with times in nanoseconds and prices in millionths."`
	tensorFlags
}

// Validate is called by kong.
func (c *profileCmd) Validate() error {
	switch {
	case c.Largest < 0 || c.Largest > 100*wire.MaxProducts || c.Largest*4*(1+c.Features) > 4*wire.MaxRowBytes:
		return fmt.Errorf("--largest must be from 1 to %d, and its features must fit in %d MB", 100*wire.MaxProducts, 4*wire.MaxRowBytes>>20)
	case c.Slots < 0 || c.Slots > 1024:
		return errors.New("--slots must be from 1 to 1024")
	case c.Features < 0 || c.Features > wire.MaxFeatures:
		return fmt.Errorf("--features must be from 0 to %d", wire.MaxFeatures)
	case c.QuerySize < 1:
		return errors.New("--query-size must be 1 or more")
	case c.Repeats < 2 && c.Repeats != 0:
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
	s, err := c.study(ctx, model, features)
	if err != nil {
		return err
	}
	s.explain()
	t, err := c.measure(ctx, &s)
	if err == nil && t.Curve.Max() > s.probedTo && !s.model.Whole() {
		// Workers probe the model with the curve's largest batch. If rows depend on each other only in such batches, smaller ones are better.
		if again, failure := model.Probe(ctx, t.Curve.Max(), &s.trial); failure != nil || again.Whole() {
			note(fmt.Sprintf("the probe fails with %d products, so batches are kept to %d", t.Curve.Max(), s.probedTo))
			s.largest = s.probedTo
			t, err = c.measure(ctx, &s)
		}
	}
	if err != nil {
		return err
	}
	t.Name, t.Price, t.Whole = c.Type, catalog.FromUSD(c.USDPerHour), s.model.Whole()
	measured := catalog.Catalog{Name: t.Name, Features: features, Bytes: s.bytes, Real: true, Types: []catalog.Type{t}}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(measured)
	}
	_, err = fmt.Print(profile.YAML(&measured))
	return err
}

func note(text string) { fmt.Fprintln(os.Stderr, text) }

func (c *profileCmd) measure(ctx context.Context, s *studied) (catalog.Type, error) {
	ctx, stopWorker := context.WithCancel(ctx)
	defer stopWorker()
	threads := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(threads)
	timers := func(ctx context.Context, slots int) (profile.Timer, error) {
		runtime.GOMAXPROCS(threads)
		limitThreads(slots + 1) // a worker's, and one that stands for the dispatcher
		return profile.ThroughWorker(ctx, s.model.ScoreInSlot, slots)
	}
	o := profile.Options{
		Largest: s.largest, Exactly: c.Largest > 0, Slots: c.Slots, Whole: s.model.Whole(), QuerySize: c.QuerySize, NewFrom: s.batches.NewFrom(),
		Repeats: c.Repeats, Duty: c.Duty, Soak: c.Soak, Progress: note,
	}
	if o.Repeats == 0 {
		o.Repeats, o.Patience = profile.UsualRepeats, profile.UsualPatience
	}
	return profile.Measure(ctx, profile.Live(timers, s.batches.Batch), o)
}

// studied is a model that is ready to be timed in batches of up to largest products.
type studied struct {
	model             *oipbackend.Model
	trial             oipbackend.Trial
	batches           *codec.Fresh
	largest, probedTo int
	bytes             catalog.Bytes
}

// study finds out which queries a model takes, and weighs them.
func (c *profileCmd) study(ctx context.Context, unprobed *oipbackend.Model, features int) (studied, error) {
	s, fitting, err := c.probe(ctx, unprobed, features, cmp.Or(c.Largest, profile.UsualLargest))
	if err == nil && fitting < s.largest {
		note(fmt.Sprintf("timing batches of up to %d products, whatever --largest says: a query's inputs may take %d MiB, and a batch's outputs %d MiB",
			fitting, wire.MaxRowBytes>>20, wire.MaxAnswerBytes>>20))
		s, _, err = c.probe(ctx, unprobed, features, fitting)
	}
	switch {
	case err != nil || c.Largest > 0:
	case !s.model.Whole():
		s.largest = min(fitting, mostUseful)
	case !s.model.OwnSample(): // a sample that goes whole grows only as far as it was probed
		s.largest = s.model.Largest(min(fitting, wire.MaxProducts))
	}
	return s, err
}

// probe also returns the most products that a batch can have within larkspur's own limits.
func (c *profileCmd) probe(ctx context.Context, unprobed *oipbackend.Model, features, largest int) (s studied, fitting int, err error) {
	s.trial, s.probedTo = oipbackend.Trial{Shopper: 1, Product: 1, Features: make([]float64, features)}, largest
	s.model, err = unprobed.Probe(ctx, largest, &s.trial)
	if err == nil {
		err = s.model.Untried() // what it would time is then no caller's query
	}
	if err != nil {
		return s, 0, err
	}
	s.largest, s.batches = s.model.Largest(largest), s.model.Batches(&s.trial)
	s.batches.IDs = c.IDs
	weight, err := profile.Weigh(ctx, s.model.Score, s.batches.Batch, s.largest)
	if err != nil && c.IDs == 0 {
		note(fmt.Sprintf("new values have failed, so only those of the sample or the trial are sent: %v", err))
		s.batches.Exact = true
		weight, err = profile.Weigh(ctx, s.model.Score, s.batches.Batch, s.largest)
	}
	s.bytes = weight.Bytes
	return s, weight.Largest, err
}

// explain tells the operator where the batches are unlike callers' own.
func (s *studied) explain() {
	if whyWhole := s.model.WhyWhole(); whyWhole != nil {
		note(fmt.Sprint("queries go whole, so each takes a call of its own: ", whyWhole))
	}
	if s.batches.NewFrom() == 0 {
		note("warning: no input can safely be changed, so calls repeat. If the server has a response cache, turn it off, or name a sample_file with rows that differ")
	}
	if s.batches.GuessesIDs() {
		note("sending only the IDs 0 and 1, since another could crash the model. If its time depends on its IDs, pass --ids, or name a sample_file")
	}
	if s.batches.GuessesFloats() {
		note("sending made-up numbers from 0 to 1. If the model's time depends on its values, name a sample_file: trees can take 60% longer on real rows")
	}
	if s.batches.GuessesRequestBytes() {
		note("warning: the model takes request bytes of any length, and is timed with none. Name a sample_file that has a usual query's")
	}
}
