package manifest

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/schedule"
)

// Floor is a schedule.Floor in a file's terms.
type Floor struct {
	Name  string        `json:"name"`
	QPS   float64       `json:"qps"`
	From  time.Time     `json:"from"`
	For   time.Duration `json:"for"`
	Every time.Duration `json:"every,omitempty"`
}

// FloorsOf converts scheduled floors.
func FloorsOf(scheduled schedule.Floors) (floors []Floor) {
	for _, f := range scheduled {
		floors = append(floors, Floor{f.Name, f.QPS, f.From.UTC(), f.Until.Sub(f.From), time.Duration(f.EverySeconds) * time.Second})
	}
	return floors
}

// Scheduled is the inverse of FloorsOf.
func Scheduled(floors []Floor) (scheduled schedule.Floors) {
	for _, f := range floors {
		scheduled = append(scheduled, schedule.Floor{Name: f.Name, QPS: f.QPS, From: f.From, Until: f.From.Add(f.For), EverySeconds: int64(f.Every.Seconds())})
	}
	return scheduled
}

func (f Floor) isOver(now time.Time) bool { return f.Every == 0 && !now.Before(f.From.Add(f.For)) }

// At returns the cluster without the floors that are over at a time. They ask for nothing, and a leader may drop them.
func (c Cluster) At(now time.Time) *Cluster {
	current := func(floors []Floor) []Floor {
		return slices.DeleteFunc(slices.Clone(floors), func(f Floor) bool { return f.isOver(now) })
	}
	c.Floors, c.Models = current(c.Floors), slices.Clone(c.Models)
	for i := range c.Models {
		c.Models[i].Floors = current(c.Models[i].Floors)
	}
	c.Pipelines = slices.Clone(c.Pipelines)
	for i := range c.Pipelines {
		c.Pipelines[i].Floors = current(c.Pipelines[i].Floors)
	}
	return &c
}

// FieldsAt is At for a cluster's fields, a model's or a pipeline's. Without it, next year's sale would conflict with the end of this year's.
func FieldsAt(fields Fields, now time.Time) Fields {
	if fields == nil {
		return nil
	}
	fields = maps.Clone(fields)
	floors := maps.Clone(inside(fields, "floors"))
	maps.DeleteFunc(floors, func(name string, _ any) bool {
		f := inside(floors, name)
		from, _ := time.Parse(time.RFC3339, show(f["from"])) // encode wrote all three
		length, _ := time.ParseDuration(show(f["for"]))
		every, _ := time.ParseDuration(show(f["every"]))
		return Floor{From: from, For: length, Every: every}.isOver(now)
	})
	fields["floors"] = floors
	for _, key := range []string{"models", "pipelines"} {
		if items := maps.Clone(inside(fields, key)); items != nil {
			for name := range items {
				items[name] = FieldsAt(inside(items, name), now)
			}
			fields[key] = items
		}
	}
	return fields
}
