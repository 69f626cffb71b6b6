package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"larkspur/internal/base/chart"
	"larkspur/internal/control/plan/explain"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/play"
	"larkspur/lab/scenario"
)

func init() {
	register("plan", groupTry, "Show a scenario's pool, its price and rating, and why, from the profiles alone.", &planCommand{})
}

type planCommand struct {
	clusterFlags
	jsonFlag
	HTML string `help:"Also write a report with a plot to this file." placeholder:"FILE"`
}

func (c *planCommand) Run() error {
	opts, first, err := c.read(scenario.ReadOrIdle)
	if err != nil {
		return err
	}
	if len(opts.Scenario.FirstModels) > 1 && opts.Scenario.Request(opts.Policy).Sharing.Models == 0 {
		fmt.Fprintln(os.Stderr, "This plan is for one model. Without memory_gb, each model gets machines of its own, which cost more.")
	}
	quorums := explain.Quorums{Registrars: play.Registrars, Controllers: opts.Scenario.Controllers}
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
