package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/admin"
)

func init() {
	register("slowest", groupOperate, "List the slowest recent queries, with their hops and trace IDs.", &slowestCommand{})
}

type slowestCommand struct {
	operatorFlags
	Within time.Duration `default:"1m" help:"How far back to look, up to 5m."`
	Limit  int           `default:"20" help:"List at most this many, up to 100."`
}

func (c *slowestCommand) Run(ctx context.Context) error {
	list := func(a *admin.Client) ([]config.SlowQuery, error) {
		return a.Slowest(ctx, telemetry.SlowFilter{Within: c.Within, Limit: c.Limit})
	}
	return call(&c.operatorFlags, list, func(t table, queries []config.SlowQuery) {
		if len(queries) == 0 {
			t.row("The leader has heard of no query in the last %v.", c.Within)
			return
		}
		t.row("KEY\tAGO\tDISPATCHER\tMODEL\tPRODUCTS\tOUTCOME\tMISS\tTOOK\t" + hopColumns(func(h wire.Hop) string { return strings.ToUpper(h.String()) }) + "TRACE")
		for _, q := range queries {
			hops := hopColumns(func(h wire.Hop) string {
				if took, made := q.Hops[h.String()]; made {
					return fmt.Sprintf("%.1f", milliseconds(took))
				}
				return "-"
			})
			t.row("%s\t%v\t%s\t%s\t%d\t%s\t%s\t%.1f\t"+hops+"%s", q.Key, q.Ago.Round(time.Second), q.Dispatcher, modelOf(&q.Explanation), q.Products,
				q.Outcome, cmp.Or(q.Miss, "-"), milliseconds(q.Answered), cmp.Or(traceOf(&q.Explanation), "-"))
		}
		t.row("\nTimes are in ms. For a query's batches and machines: larkspur explain --key %s", queries[0].Key)
	})
}

func hopColumns(cell func(wire.Hop) string) (columns string) {
	for hop := range wire.Hops {
		columns += cell(hop) + "\t"
	}
	return columns
}
