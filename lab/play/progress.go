package play

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/check"
	"larkspur/lab/record"
)

// Progress is shown every showEvery, or maxLines times in a run that is longer than that allows.
const (
	showEvery = 5 * time.Second
	maxLines  = 48
)

type progress struct {
	totals    map[string]check.Totals // by load generator
	shown     check.Counts
	lastShown time.Duration
}

// Progress notes a load generator's totals for the run so far. They are only shown, never judged.
func (p *Player) Progress(generator string, t check.Totals) {
	if p.progress.totals != nil {
		p.progress.totals[generator] = t
	}
}

// Say shows a line of progress.
func (p *Player) Say(format string, args ...any) {
	if p.opts.Progress == nil {
		return
	}
	when := ""
	if p.zero != node.Never {
		when = fmt.Sprintf("%.1f s", max(p.env.Now()-p.zero, 0).Seconds())
	}
	_, _ = fmt.Fprintf(p.opts.Progress, "%9s  %s\n", when, fmt.Sprintf(format, args...)) // a run doesn't fail for want of a terminal
}

func (p *Player) showWait(missing string) {
	if now := p.env.Now(); len(p.facts.Versions) == 0 {
		p.progress.lastShown = now
	} else if now-p.progress.lastShown >= showEvery {
		p.progress.lastShown = now
		p.Say("waiting: %s", missing)
	}
}

// showProgress shows how the run goes, until its timer is stopped.
func (p *Player) showProgress(run *record.Run) node.Timer {
	p.progress = progress{totals: map[string]check.Totals{}}
	period := max(showEvery, (run.End() / maxLines).Round(time.Second))
	timer := node.Every(p.env, period, func() {
		var sum check.Counts
		for _, t := range p.progress.totals {
			sum.Offered, sum.InTime = sum.Offered+t.Offered, sum.InTime+t.InTime
		}
		offered, inTime := sum.Offered-p.progress.shown.Offered, sum.InTime-p.progress.shown.InTime
		p.progress.shown = sum
		p.Say("%7.0f queries/s, %6.2f%% in time; %s", float64(offered)/period.Seconds(), 100*check.Share(inTime, offered), describeVersion(p.latest()))
	})
	if p.opts.FindCapacity || p.opts.Progress == nil {
		timer.Set(node.Never)
	} else {
		// Generators report just after each whole second, so this falls between two reports.
		timer.Set(p.zero + period + 100*time.Millisecond)
	}
	return timer
}

func (p *Player) showTrial(o *Outcome) {
	verdict := "not held"
	if o.held {
		verdict = "held"
	}
	t := &o.Tally.Totals
	p.Say("%7.0f queries/s, %6.2f%% in time: %s", o.Run.Scenario.Load.Peak(o.Run.RatedQPS), 100*check.Share(t.InTime, t.Offered), verdict)
}

func describeVersion(v *record.Version) string {
	counts := map[string]int{}
	for _, g := range v.Pool {
		counts[g.Type] += len(g.Machines)
	}
	if len(v.Models) > 1 { // a list by model would fill the screen
		counts = v.Machines()
	}
	var pool []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		pool = append(pool, fmt.Sprintf("%d %s", counts[name], name))
	}
	return fmt.Sprintf("version %d has %s for $%.2f/h, rated %.0f/s", v.Version, strings.Join(pool, " + "), v.Price().USD(), v.RatedQPS)
}

func describe(f *record.Fault) string {
	switch {
	case f.SetsAmount():
		return fmt.Sprintf("%s: $%v/h", f.Kind, f.Amount.USD())
	case len(f.Nodes) == 0:
		return fmt.Sprintf("%s: no such node is alive", f.Kind)
	case len(f.Nodes) > 3 && f.Kind == record.Noise:
		return fmt.Sprintf("%s: %d processes", f.Kind, len(f.Nodes))
	case len(f.Nodes) > 3:
		return fmt.Sprintf("%s: %d %ss", f.Kind, len(f.Nodes), f.Role)
	}
	return fmt.Sprintf("%s: %s", f.Kind, strings.Join(f.Nodes, ", "))
}
