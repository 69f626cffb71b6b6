package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"larkspur/internal/base/chart"
	"larkspur/internal/control/plan/explain"
	"larkspur/internal/control/settings"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/play"
)

func init() {
	register("plan", groupTry, "Show a scenario's pool, its price and rating, and why, from the profiles alone.", &planCommand{})
}

type planCommand struct {
	clusterFlags
	fromLogFlags
	jsonFlag
	HTML string `help:"Also write a report with a plot to this file." placeholder:"FILE"`
}

func (c *planCommand) Run() error {
	opts, first, err := c.readWith(&c.fromLogFlags, false)
	if err != nil {
		return err
	}
	quorums := explain.Quorums{Registrars: play.Registrars, Controllers: opts.Scenario.Controllers}
	if len(opts.Scenario.Pipelines) > 0 {
		return c.showPipelines(&opts.Scenario.Cluster, opts.Policy, quorums)
	}
	if len(opts.Scenario.FirstModels) > 1 && opts.Scenario.Request(opts.Policy).Sharing.Models == 0 {
		fmt.Fprintln(os.Stderr, "This plan is for one model. Without memory_gb, each model gets machines of its own, which cost more.")
	}
	summary := explain.New(opts.Scenario.Name, opts.Scenario.Request(opts.Policy), first, quorums)
	summary.RegistrarBytes, summary.RegistrarNeeds = registrar.LimitFor(summary.MostIDs()), registrar.Needs(summary.MostIDs())
	page := summary.Page()
	// The plan is shown first, because the others that it is set beside take longer to rate.
	if err := c.print(summary, nil, func(t table) { showPage(t, page) }); err != nil || (c.JSON && c.HTML == "") {
		return err
	}
	comparison := summary.Comparison()
	if !c.JSON {
		err = c.print(nil, nil, func(t table) { showSection(t, comparison) })
	}
	if c.HTML == "" {
		return err
	}
	page.Sections = append(page.Sections, comparison)
	return errors.Join(err, writeFile(c.HTML, page.Write))
}

func (c *planCommand) showPipelines(s *settings.Cluster, policy string, quorums explain.Quorums) error {
	all, err := s.PlanPools(policy)
	if err != nil {
		return err
	}
	var pipelines []explain.Pipeline
	for _, p := range all.First.Pipelines {
		shown := explain.Pipeline{Name: p.Name, DemandQPS: p.Traffic.DemandQPS, RatedQPS: all.RatedQPS(&p)}
		for _, stage := range p.Stages {
			shown.Stages = append(shown.Stages, explain.Stage{Model: stage.Model, Best: stage.Best, Share: stage.Share})
		}
		pipelines = append(pipelines, shown)
	}
	var pools []*explain.Summary
	ids := 0.0
	for _, p := range all.List {
		pool := explain.New(p.ID.String(), p.Request, p.Plan, quorums)
		pools, ids = append(pools, pool), ids+pool.MostIDs()/all.First.CallsPerQuery()
	}
	summary := explain.NewPipelines(s.Name, s.Request(policy), all.Whole(), quorums, pipelines, pools)
	summary.RegistrarBytes, summary.RegistrarNeeds = registrar.LimitFor(ids), registrar.Needs(ids)
	page := summary.Page()
	if err := c.print(summary, nil, func(t table) { showPage(t, page) }); err != nil || c.HTML == "" {
		return err
	}
	return writeFile(c.HTML, page.Write)
}

func showPage(t table, p *chart.Page) {
	t.row("%s\n%s\n", p.Title, p.Subtitle)
	for _, f := range p.Figures {
		t.row("  %s\t%s", f.Value, f.Label)
	}
	for _, s := range p.Sections {
		showSection(t, s)
	}
}

func showSection(t table, s chart.Section) {
	t.row("\n%s", s.Title)
	for _, cells := range s.Table {
		args := make([]any, len(cells))
		for i, cell := range cells {
			args[i] = cell
		}
		t.row("  %s"+strings.Repeat("\t%s", len(cells)-1), args...)
	}
	if len(s.Text) > 0 {
		t.row("")
	}
	for _, line := range s.Text {
		t.row("  %s", line)
	}
}
