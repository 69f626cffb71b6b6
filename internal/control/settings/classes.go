package settings

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/plan"
)

const (
	// These bound a file's classes, and each share or weight in it, so that their sums stay finite.
	maxClasses = 32
	maxWeight  = 1e15
)

// ReadClasses reads a list of classes of queries, whose deadlines the catalog must be able to meet.
func (s *Cluster) ReadClasses(v input.Value) []catalog.Class {
	var classes []catalog.Class
	total := 0.0
	for _, item := range v.List(1, maxClasses, "{name, share, deadline, sizes} classes") {
		item.Keys("name", "share", "deadline", "sizes", "least_scored")
		c := catalog.Class{
			Name:     item.Get("name").Name(),
			Share:    item.Get("share").Float(0, maxWeight),
			Deadline: s.readDeadline(item.Get("deadline")),
			Sizes:    ReadSizes(item.Get("sizes")),
			MayDrop:  1 - item.Get("least_scored").Or("1").Float(0, 1),
		}
		if slices.ContainsFunc(classes, func(other catalog.Class) bool { return other.Name == c.Name }) {
			item.Get("name").Failf("another class is already named %q", c.Name)
		}
		if v.Failed() {
			return nil
		}
		classes, total = append(classes, c), total+c.Share
	}
	if total == 0 {
		v.Failf("every share is 0")
		return nil
	}
	for i := range classes {
		classes[i].Share /= total
	}
	return slices.DeleteFunc(classes, func(c catalog.Class) bool { return c.Share == 0 })
}

// readDeadline reads a deadline that the catalog can meet.
func (s *Cluster) readDeadline(v input.Value) time.Duration {
	deadline := v.Duration(wire.MinDeadline, wire.MaxDeadline)
	if v.Failed() {
		return deadline
	}
	if err := plan.CheckDeadline(&s.Catalog, deadline); err != nil {
		v.Failf("%w", err)
	}
	return deadline
}

// ReadSizes reads a list of pairs, or the CSV file that v names.
func ReadSizes(v input.Value) []catalog.Size {
	weights, total := map[int]float64{}, 0.0
	add := func(products, weight input.Value) {
		n, w := products.Int(1, wire.MaxProducts), weight.Float(0, maxWeight)
		weights[n] += w
		total += w
	}
	if v.IsList() || !v.Given() {
		for _, item := range v.List(1, MaxItems, "[products, weight] pairs") {
			add(item.Pair("[products, weight]"))
		}
	} else if err := readSizeFile(v, add); err != nil {
		v.Failf("%w", err)
	}
	if total == 0 {
		v.Failf("every weight is 0")
		return nil
	}
	var sizes []catalog.Size
	for _, n := range slices.Sorted(maps.Keys(weights)) {
		if w := weights[n] / total; w > 0 {
			sizes = append(sizes, catalog.Size{Products: n, Weight: w})
		}
	}
	return sizes
}

func readSizeFile(v input.Value, add func(products, weight input.Value)) error {
	f, err := v.File().Find(v.Text(), "")
	if err != nil {
		return err
	}
	return input.ReadCSV(f, sizeColumns, func(row input.Row) { add(row[0], row[1]) })
}

var sizeColumns = [2]input.Column{
	{
		Name:       "products",
		Synonyms:   []string{"products", "product", "size", "sizes", "items", "candidates"},
		Qualifiers: []string{"number", "num", "n", "of", "count", "per", "batch", "query", "request"},
	},
	{
		Name: "weight",
		Synonyms: []string{
			"weight", "weights", "count", "counts", "share", "fraction", "proportion", "frequency", "freq", "probability", "prob",
			"percent", "percentage", "pct", "%", "queries", "requests",
		},
		Qualifiers: []string{"number", "num", "n", "of", "relative", "query", "request", "traffic"},
	},
}
