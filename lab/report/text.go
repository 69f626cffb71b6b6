package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
)

// format is fmt.Sprintf with commas in long numbers.
var format = message.NewPrinter(language.English).Sprintf

// WriteText writes the result for a terminal.
func (r *Result) WriteText(w io.Writer) error {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %s\n", r.Scenario, r.setting())
	for _, table := range [][][]string{r.summary(), r.tenantTable(), r.hopTable(), r.eventTable(), r.machineTable(), r.roleTable(), r.witnessTable()} {
		if len(table) < 2 {
			continue
		}
		b.WriteByte('\n')
		columns := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
		for _, row := range table {
			_, _ = io.WriteString(columns, "  "+strings.Join(row, "\t")+"\n") // a Builder takes everything
		}
		_ = columns.Flush()
	}
	fmt.Fprintf(&b, "\n%s\n", r.verdict())
	for _, v := range r.Violations {
		fmt.Fprintf(&b, "  %v\n", v)
	}
	_, err := io.WriteString(w, b.String())
	return err
}

func (r *Result) setting() string {
	where := "on real processes"
	if r.Simulated {
		where = "in the simulator"
	}
	return fmt.Sprintf("%v s %s, policy %s, seed %d", r.Seconds, where, r.Policy, r.Seed)
}

func (r *Result) verdict() string {
	if err := r.failure(); err != nil {
		return "FAILED: " + err.Error()
	}
	return "Every promise was kept."
}

func (r *Result) summary() [][]string {
	rows := [][]string{
		{"pool", format("%s, at $%.2f an hour", counted(r.Pool), r.USDPerHour)},
		{"rating", format("%.0f queries a second, of a limit of %.0f", r.RatedQPS, r.LimitQPS)},
		{"offered", format("%d queries; %d predictions had every score checked", r.Offered, r.Checked)},
		{"in time", format("%s of queries, %s of products", percent(r.InTimeShare), percent(r.InTimeProductShare))},
	}
	add := func(name, text string) {
		if text != "" {
			rows = append(rows, []string{name, text})
		}
	}
	add("unstarved", r.starvedText())
	add("by class", r.groupsText("class"))
	add("by zone", r.groupsText("zone"))
	add("by model", r.modelsText())
	if len(r.Models) == 0 {
		add("scored by", counted(r.ScoredBy))
	}
	add("rollouts", r.rolloutsText())
	add("missed", counted(outcomes(&r.Totals)))
	rows = append(rows, r.Misses.summary()...)
	add("also", counted(map[string]uint64{"IDs sent twice": r.Resent, "second responses": r.Duplicates, "lost with their zone": r.LostWithZone}))
	add("client ended", r.libraryOutcomes())
	if r.SecondsAtRating > 0 {
		add("worst 10 s", format("%s, in the %.1f s at or below the rating", percent(r.LowestShare), r.SecondsAtRating))
	}
	if r.SecondsAboveRating+r.SecondsExcused > 0 {
		add("other time", format("%.1f s above the rating, %.1f s excused", r.SecondsAboveRating, r.SecondsExcused))
		add("answered", format("%s in the worst 10 s, above the rating too; %s of products scored", percent(r.LowestAnsweredShare), percent(r.ScoredShare)))
	}
	add("latency", format("p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms", r.P50, r.P99, r.P999, r.Max))
	add("billed", format("$%.4f, at up to $%.2f an hour", r.USDBilled, r.PeakUSDPerHour))
	add("traffic", r.trafficText())
	if r.USDPerBillion != nil {
		add("cost", costText(r.USDPerBillion, r.USDPerBillionAllIn))
	}
	add("writes", r.writesText())
	if r.From != nil {
		rows = append(rows, r.From.summary()...)
	}
	if r.CapacityQPS != nil {
		counting := "by queries and by products, in every 10 s"
		if plan.IsBaseline(r.Policy) {
			counting = "by queries over a whole trial, as the KAIROS paper counts"
		}
		add("capacity", format("%.0f queries a second at 99%%, %s", *r.CapacityQPS, counting))
	}
	if r.Bench != nil {
		add("hosts", r.hostTroubles())
	}
	if r.Bench != nil && r.Witness != nil {
		add("witness", r.Witness.unshielded())
	}
	for _, note := range r.Notes {
		add("note", note)
	}
	return rows
}

// groupsText gives the share in time of each group of one kind, if there are several.
func (r *Result) groupsText(kind string) string {
	var shares []string
	for _, g := range r.Groups {
		if name, ok := strings.CutPrefix(g.Name, kind+" "); ok {
			shares = append(shares, name+" "+percent(g.InTimeShare))
		}
	}
	if len(shares) < 2 {
		return ""
	}
	return strings.Join(shares, ", ")
}

func (r *Result) libraryOutcomes() string {
	l := r.Library
	text := counted(map[string]uint64{
		"at a played fault": l.PlayedFault, "at a played stall": l.PlayedStall, "at a witnessed stall": l.WitnessedStall, "for no cause": l.NoCause,
	})
	if l.Unavailable > 0 {
		text += format("; %d of them as unavailable", l.Unavailable)
	}
	return text
}

func (b *Bench) hostTroubles() string {
	troubles := []string{format("%.1f cores were busy", b.BusyCores)}
	if b.StolenCores >= 0.1 {
		troubles = append(troubles, format("the hypervisor withheld %.1f cores on average", b.StolenCores))
	}
	var worst Stall
	where := ""
	for _, h := range b.Hosts {
		for _, s := range h.Stalls {
			if s.MS > worst.MS {
				worst, where = s, h.Name
			}
		}
	}
	if where != "" {
		troubles = append(troubles, format("the longest stall was %.0f ms, on %s at %.2f s", worst.MS, where, worst.At))
	}
	return strings.Join(troubles, "; ")
}

func (r *Result) perBillion() string {
	if r.USDPerBillion == nil {
		return "none"
	}
	return format("$%.2f", *r.USDPerBillion)
}

func (r *Result) eventTable() [][]string {
	rows := [][]string{{"at", "event", "back to 99%", "missed"}}
	for _, e := range r.Events {
		var back string
		switch {
		case e.Recovery == nil && e.AboveRating:
			back = "not back: load is above the rating"
		case e.Recovery == nil:
			back = "not back"
		case e.Missed == 0:
			back = "never below"
		default:
			back = format("after %.2f s", *e.Recovery)
		}
		if e.FirstBack != nil && (e.Recovery == nil || *e.FirstBack < *e.Recovery) {
			back += format(" (first after %.2f s)", *e.FirstBack)
		}
		rows = append(rows, []string{format("%.1f s", e.At), e.What, back, format("%d", e.Missed)})
	}
	return rows
}

func (r *Result) roleTable() [][]string {
	rows := [][]string{{"role", "processes", "cores", "in the kernel", "awaiting a core", "first loop busy", "disk", "largest", "unshared"}}
	if r.Bench != nil {
		for _, role := range slices.Sorted(maps.Keys(r.Roles)) {
			u := r.Roles[role]
			ready, disk := format("%.2f", u.ReadyCores), format("%.0f kB/s", float64(u.DiskBytesPerS)/1000)
			if role == string(node.Worker) {
				ready, disk = "-", "-"
			}
			rows = append(rows, []string{
				role, format("%d", u.Processes), format("%.2f", u.Cores), format("%.2f", u.KernelCores), ready,
				format("%.0f%%", 100*u.LoopCores/float64(max(1, u.Processes))), disk, format("%.0f MB", u.MemoryMB), format("%.0f MB", u.OwnMB),
			})
		}
	}
	for i := range rows {
		if r.Simulated { // it has no memory to report
			rows[i] = rows[i][:3]
		}
	}
	return rows
}

// percent rounds down, so that a share just short of a bound never reads as meeting it.
func percent(share float64) string { return fmt.Sprintf("%.3f%%", float64(int(share*1e5+1e-6))/1e3) }

// counted lists the things of which there are any.
func counted[N int | uint64](counts map[string]N) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if counts[name] > 0 {
			parts = append(parts, format("%d %s", counts[name], name))
		}
	}
	return strings.Join(parts, ", ")
}
