package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"gonum.org/v1/gonum/mat"

	"larkspur/lab/cost"
)

type fitCommand struct {
	Rows  string `default:"lab/cost/measured.csv" help:"What measure has printed."`
	Table string `default:"lab/cost/table.json" help:"Where to write the prices."`
	Each  bool   `help:"Also print the error of each row."`
}

// terms lists the prices to fit, by layer. All others are 0. System calls and copying cost the same in every role, so they are in the
// layer that all share. journal/simulated-cpu.md has the other lists that were tried.
var terms = map[string][]cost.Item{
	cost.AnyLoop: {cost.Wake, cost.Turn, cost.Read, cost.Write, cost.Byte, cost.Frame},
	cost.TLS:     {cost.Read, cost.Write, cost.Byte},
	"dispatcher": {cost.Second, cost.Wake, cost.Turn, cost.Byte, cost.Query, cost.Call, cost.Batch, cost.Part},
	"registrar":  {cost.Second, cost.Wake, cost.Byte},
	"worker":     {cost.Second, cost.Wake, cost.Byte, cost.Batch, cost.Part},
	"client":     {cost.Second, cost.Byte, cost.Query},
	"caller":     {cost.Second, cost.Turn},
	"gateway":    {cost.Wake, cost.Turn},

	"dispatcher/grpc": {cost.Part}, // a call that is answered costs more than one that is refused

	"gateway/grpc": perCall, "gateway/grpc-stream": perCall, "gateway/rest": perCall, "gateway/rest-binary": perCall,
	"caller/grpc": perCall, "caller/grpc-stream": perCall, "caller/rest": perCall, "caller/rest-binary": perCall,
}

var perCall = []cost.Item{cost.Call, cost.Byte}

// term is one price.
type term struct {
	layer string
	item  cost.Item
}

// equation says that a row's CPU time is the sum of count × price.
type equation struct {
	row    *row
	counts map[term]float64 // each second
}

func (e *equation) add(r *row, work cost.Work) {
	for _, layer := range cost.LayersOf(r.loop, r.run.protocol, r.run.tls) {
		for item := range cost.Items {
			e.counts[term{layer, item}] += work[item]
		}
	}
}

// oversleep is read off the rows, and not fitted: dispatchers with a pace of 500 µs take a turn every 590.
const oversleep = 90 * time.Microsecond

// measuredCores is the size of the host of the runs.
const measuredCores = 32

// idleNanoseconds returns the CPU time that the row's second of work would have taken on an idle host.
func (e *equation) idleNanoseconds(t *cost.Table) float64 {
	return 1e9 * e.row.cores / t.Slowdown(e.row.hostCores/measuredCores)
}

// miss returns (predicted − measured) / measured.
func (e *equation) miss(t *cost.Table) float64 {
	predicted := 0.0
	for at, count := range e.counts {
		predicted += count * t.Layers[at.layer][at.item]
	}
	return predicted/e.idleNanoseconds(t) - 1
}

// equations has one for each row. A gateway's row follows its dispatcher's, whose CPU time covers both. Its own time is that in its
// turns, which leaves out its wake-ups.
func equations(rows []row) (list []equation) {
	for i := range rows {
		r := &rows[i]
		e, work := equation{r, map[term]float64{}}, r.work
		if r.loop == cost.Gateway {
			list[i-1].add(r, work)
			work[cost.Wake] = 0
		}
		e.add(r, work)
		list = append(list, e)
	}
	return list
}

// fit returns the table that minimises the sum of the squared relative errors. The model is linear but for its crowding, so it tries
// each of those in turn.
func fit(list []equation) (best *cost.Table, err error) {
	const mostCrowding, steps = 2.0, 40
	least := math.Inf(1)
	for i := range steps + 1 {
		table, err := fitPrices(list, rounded(mostCrowding*float64(i)/steps))
		if err != nil {
			return nil, err
		}
		squares := 0.0
		for _, e := range list {
			squares += math.Pow(e.miss(table), 2)
		}
		if squares < least {
			best, least = table, squares
		}
	}
	return best, nil
}

// fitPrices is fit for a given crowding. The prices have three significant digits.
func fitPrices(list []equation, crowding float64) (*cost.Table, error) {
	table := &cost.Table{Layers: map[string]cost.Prices{}, Crowding: crowding, Oversleep: oversleep}
	var columns []term
	for _, layer := range slices.Sorted(maps.Keys(terms)) {
		for _, item := range terms[layer] {
			columns = append(columns, term{layer, item})
		}
	}
	a, ones, scales := mat.NewDense(len(list), len(columns), nil), make([]float64, len(list)), make([]float64, len(columns))
	for j, column := range columns {
		values := mat.NewVecDense(len(list), nil)
		for i, e := range list {
			values.SetVec(i, e.counts[column]/e.idleNanoseconds(table))
			ones[i] = 1
		}
		scales[j] = values.Norm(2)
		if scales[j] > 0 {
			values.ScaleVec(1/scales[j], values)
		}
		a.SetCol(j, values.RawVector().Data)
	}
	x, err := nonNegativeLeastSquares(a, ones)
	for j, price := range x {
		if prices := table.Layers[columns[j].layer]; price > 0 {
			prices[columns[j].item] = rounded(price / scales[j])
			table.Layers[columns[j].layer] = prices
		}
	}
	return table, err
}

// heldOutMisses returns each equation's miss, by prices that were fitted without its run.
func heldOutMisses(list []equation, crowding float64) ([]float64, error) {
	misses, tables := make([]float64, len(list)), map[string]*cost.Table{}
	for i, e := range list {
		name := e.row.run.name
		if tables[name] == nil {
			var err error
			tables[name], err = fitPrices(slices.DeleteFunc(slices.Clone(list), func(e equation) bool { return e.row.run.name == name }), crowding)
			if err != nil {
				return nil, err
			}
		}
		misses[i] = e.miss(tables[name])
	}
	return misses, nil
}

func (c *fitCommand) Run() error {
	rows, err := readRows(c.Rows)
	if err != nil {
		return err
	}
	list := equations(rows)
	table, err := fit(list)
	if err != nil {
		return err
	}
	heldOut, err := heldOutMisses(list, table.Crowding)
	if err != nil {
		return err
	}
	c.report(os.Stdout, list, table, heldOut)
	return os.WriteFile(c.Table, format(table), 0o666)
}

// report prints the errors for each kind of loop.
func (c *fitCommand) report(to io.Writer, list []equation, table *cost.Table, heldOut []float64) {
	w := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fitted, unseen := map[cost.Loop][]float64{}, map[cost.Loop][]float64{}
	for i, e := range list {
		r, miss := e.row, e.miss(table)
		fitted[r.loop], unseen[r.loop] = append(fitted[r.loop], math.Abs(miss)), append(unseen[r.loop], math.Abs(heldOut[i]))
		if c.Each {
			fmt.Fprintf(w, "%s\t%s\t%.2f cores\t%+.0f%%\t%+.0f%%\n", r.run.name, r.loop, r.cores, 100*miss, 100*heldOut[i])
		}
	}
	summary := func(misses []float64) string {
		slices.Sort(misses)
		return fmt.Sprintf("%.0f%%, %.0f%%", 100*misses[len(misses)/2], 100*misses[len(misses)-1])
	}
	fmt.Fprintln(w, "loop\trows\tmedian and worst error\tthe same, with the row's run left out of the fit")
	for _, loop := range slices.Sorted(maps.Keys(fitted)) {
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\n", loop, len(fitted[loop]), summary(fitted[loop]), summary(unseen[loop]))
	}
}

// format returns a table as JSON, with a line for each layer.
func format(table *cost.Table) []byte {
	var lines []string
	for _, layer := range slices.Sorted(maps.Keys(table.Layers)) {
		prices, _ := json.Marshal(table.Layers[layer]) // they are finite
		lines = append(lines, fmt.Sprintf("    %q: %s", layer, bytes.ReplaceAll(prices, []byte(","), []byte(", "))))
	}
	const layout = "{\n  \"crowding\": %v,\n  \"oversleep\": %d,\n  \"layers\": {\n%s\n  }\n}\n"
	return fmt.Appendf(nil, layout, table.Crowding, table.Oversleep, strings.Join(lines, ",\n"))
}
