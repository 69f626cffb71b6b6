package play

import (
	"reflect"
	"slices"
	"time"

	"larkspur/internal/control/store"
	"larkspur/lab/record"
)

// describePipeline makes a version's rating and workload those of the pipeline that a scenario's load goes to, if the cluster has one.
func describePipeline(v *record.Version, c *store.Config) {
	if len(c.Settings.Pipelines) == 0 {
		return
	}
	p := &c.Settings.Pipelines[0]
	v.RatedQPS = c.PipelineRating(p)
	if c.Rating.MachinesQPS > 0 { // the dispatchers or the registrars limit every model by the same share
		v.RatedQPS *= c.Rating.QPS / c.Rating.MachinesQPS
	}
	v.Models[p.Name] = record.Model{RatedQPS: v.RatedQPS}
	// The first stage scores whole lists, so its model's measured mix is the callers', but for its share of the time.
	first := c.Settings.TrafficOf(c.Settings.Model(p.Stages[0].Model))
	v.Workload = first.Workload
	if reflect.DeepEqual(first.Workload.Classes, first.DeclaredWorkload().Classes) {
		v.Workload.Classes = p.Traffic.Workload.Classes
		return
	}
	v.Workload.Classes = slices.Clone(first.Workload.Classes)
	for i := range v.Workload.Classes {
		class := &v.Workload.Classes[i]
		class.Deadline = time.Duration(float64(class.Deadline) / p.Stages[0].Share)
	}
}
