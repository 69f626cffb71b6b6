package scenario

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/control/settings"
)

// Traffic is what a cluster was really sent. It takes the place of a file's own.
type Traffic struct {
	Callee  string // the model or pipeline that got it, if there was only one
	Classes []catalog.Class
	Load    Load // in QPS
}

// Read is ReadScaled with this traffic, or unless it needs a load, ReadOrIdle.
func (t *Traffic) Read(path string, scale float64, needLoad bool) (*Scenario, error) {
	return readScaled(path, scale, needLoad, t)
}

// replaceIn puts the traffic into a file that is yet to be read, so that it meets every check that a file's own would.
// The demand becomes its peak, unless the file fixes the pool, asks for the most, or follows the load.
func (t *Traffic) replaceIn(file input.Value, needLoad bool) {
	var classes, load []any
	for _, c := range t.Classes {
		var sizes []any
		for _, s := range c.Sizes {
			sizes = append(sizes, []any{s.Products, s.Weight})
		}
		classes = append(classes, map[string]any{"name": c.Name, "share": c.Share, "deadline": c.Deadline, "sizes": sizes})
	}
	for _, p := range t.Load {
		load = append(load, map[string]any{"at": p.At, "qps": p.QPS})
	}
	if needLoad || file.Get("load").Given() {
		file.Replace("load", load)
	}
	// sized has the classes, and demanded the demand. A file's only pipeline may take either from the file.
	sized, demanded := file, file
	if list := file.Get("pipelines"); list.Given() {
		pipelines := list.List(0, settings.MaxItems, "pipelines")
		i := slices.IndexFunc(pipelines, func(p input.Value) bool { return len(pipelines) == 1 || p.Get("name").Text() == t.Callee })
		if i >= 0 {
			p := pipelines[i]
			p.Replace("classes", nil)
			p.Replace("deadline", nil)
			if len(pipelines) > 1 {
				sized, demanded = p, p
			} else if p.Get("demand_qps").Given() {
				demanded = p
			}
		} else if len(pipelines) > 0 {
			list.Failf("there are several, so name the one that gets this traffic with --log-model")
		}
	}
	sized.Replace("classes", classes)
	switch demand := demanded.Get("demand_qps").Or("0").Text(); {
	case demand == "auto":
		demanded.Replace("first_demand_qps", t.Load[0].QPS)
	case demand != "max" && !file.Get("pool").Given():
		demanded.Replace("demand_qps", t.Load.Peak(0))
	}
}
