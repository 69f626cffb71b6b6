package main

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"larkspur/internal/control/plan"
	"larkspur/lab/scenario"
	"larkspur/lab/views"
)

func init() {
	register("views", groupTry, "Measure cells against other ways for many dispatchers to share a pool, in virtual time.", &viewsCommand{}, "hidden")
}

type viewsCommand struct {
	Scenario    string        `arg:"" help:"A scenario file, or the name of a built-in one. Its pool and queries are used."`
	Scale       float64       `default:"1" placeholder:"F" help:"Multiply the budget, demand and quotas."`
	Seed        *uint64       `placeholder:"N" help:"Use this seed, and not the scenario's."`
	Designs     []string      `placeholder:"NAME" help:"Measure only these designs."`
	Dispatchers []int         `default:"1,4,16,64" help:"The numbers of dispatchers to try."`
	Clients     []string      `default:"even,skewed" enum:"even,skewed" help:"Even clients, or one that sends 90%."`
	WarmUp      time.Duration `default:"2s" help:"How long each trial runs before it is measured."`
	Duration    time.Duration `default:"2s" help:"How long each trial is measured."`
	jsonFlag
}

// fullLoad is the multiple of a pool's limit that finds its capacity. At the limit itself, starting credit would carry
// any design through a short trial.
const fullLoad = 1.05

// viewsRow is one design's results at the pool's rating, and at fullLoad.
type viewsRow struct {
	Design      string       `json:"design"`
	Dispatchers int          `json:"dispatchers"`
	Clients     string       `json:"clients"`
	Rated       views.Result `json:"at_rating"`
	Full        views.Result `json:"full"`
	setup       views.Setup
}

func (c *viewsCommand) Run(ctx context.Context) error {
	badTimes := c.WarmUp < 0 || c.Duration <= 0
	if badTimes || len(c.Dispatchers) == 0 || slices.Min(c.Dispatchers) < 1 {
		return errors.New("--duration and --dispatchers must be above 0, and --warm-up can't be negative")
	}
	s, err := scenario.ReadScaled(c.Scenario, c.Scale)
	if err != nil {
		return err
	}
	s.Seed = *cmp.Or(c.Seed, &s.Seed)
	first, err := s.Plan(views.Policy)
	if err != nil {
		return err
	}
	rows, err := c.rows(views.Setup{Scenario: s, Pool: first.Pool, WarmUp: c.WarmUp, Span: c.Duration})
	if err == nil {
		err = c.measure(ctx, rows, first)
	}
	return c.print(rows, err, func(t table) {
		t.row("%s: rating %.0f, limit %.0f queries a second\n", first.Pool.Describe(&s.Catalog), first.RatedQPS, first.LimitQPS)
		t.row("design\tdispatchers\tactive\tclients\tgoodput at rating\tin time\tthrottled\tmessages a query\tgoodput when full\tthrottled")
		for _, r := range rows {
			t.row("%s\t%d\t%d\t%s\t%.0f\t%.2f%%\t%.2f%%\t%.2f\t%.0f\t%.2f%%", r.Design, r.Dispatchers, r.Rated.Active, r.Clients, r.Rated.GoodputQPS,
				100*r.Rated.InTime, 100*r.Rated.Throttled, r.Rated.Messages, r.Full.GoodputQPS, 100*r.Full.Throttled)
		}
	})
}

// rows lists what to measure.
func (c *viewsCommand) rows(setup views.Setup) (rows []*viewsRow, err error) {
	designs := views.Designs()
	if len(c.Designs) > 0 {
		designs = make([]views.Design, len(c.Designs))
	}
	for i, name := range c.Designs {
		designs[i], err = views.Lookup(name)
		if err != nil {
			return nil, err
		}
	}
	for _, setup.Design = range designs {
		counts := c.Dispatchers
		if setup.Design.Alone {
			counts = []int{1}
		}
		for _, setup.Dispatchers = range counts {
			for _, clients := range c.Clients {
				setup.Skewed = clients == "skewed"
				rows = append(rows, &viewsRow{Design: setup.Design.Name, Dispatchers: setup.Dispatchers, Clients: clients, setup: setup})
			}
		}
	}
	return rows, nil
}

func (c *viewsCommand) measure(ctx context.Context, rows []*viewsRow, first plan.Plan) error {
	var trials errgroup.Group
	trials.SetLimit(runtime.GOMAXPROCS(0))
	for _, r := range rows {
		trials.Go(func() (err error) { r.Rated, err = r.setup.Run(ctx, first.RatedQPS); return err })
		trials.Go(func() (err error) { r.Full, err = r.setup.Run(ctx, fullLoad*first.LimitQPS); return err })
	}
	return trials.Wait()
}
