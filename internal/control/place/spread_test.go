package place

import "testing"

// hops returns the share of the load that reaches a cell without capacity for it, if callers load the cells by their machines.
func (l *life) hops() float64 {
	d, inCell, has, capacity := Divide(l.machines, l.versions), map[string]float64{}, map[[2]string]float64{}, 0.0
	for i, m := range l.machines {
		inCell[m.Cell] += m.Capacity
		capacity += m.Capacity
		for id, part := range d.Shares[i] {
			has[[2]string{m.Cell, id}] += part * m.Capacity
		}
	}
	var away, load float64
	for _, v := range l.versions {
		load += v.Load
		for cell, part := range inCell {
			away += max(0, v.Load*part/capacity-has[[2]string{cell, v.ID}])
		}
	}
	return away / load
}

// The pool begins with one home in each zone for most models, so this also covers a cluster whose callers change their protocol.
func TestUnsteeredModelsMoveIntoEveryCellAsFarAsMemoryAllows(t *testing.T) {
	for name, c := range map[string]struct {
		boxes, mids int
		mostHops    float64
	}{
		"full cells": {240, 45, 0.02},
		"half cells": {120, 22, 0.12},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLife(t, 100, 1, 2, true, stock{small, [3]int{c.boxes, c.boxes, c.boxes}}, stock{mid, [3]int{c.mids, c.mids, c.mids}})
			before := l.hops()
			for i := range l.versions {
				l.versions[i].Unsteered = true
			}
			l.play(240)
			l.play(120)
			l.expectWell(1)
			if after := l.hops(); before < 0.25 || after > c.mostHops {
				t.Errorf("%.3f of the load took a second hop before, and %.3f after", before, after)
			}
		})
	}
}

func TestModelsAreNotSpreadAtTheCostOfAcceleratorsBatches(t *testing.T) {
	overhead := func(unsteered bool) (share float64) {
		l := newLife(t, 100, 1, 5, false, stock{gpu, [3]int{140, 140, 140}})
		for i := range l.versions {
			l.versions[i].Unsteered = unsteered
		}
		p := newPool(l.machines, l.versions)
		p.chooseHomes()
		for _, c := range p.cells {
			for _, g := range c.groups {
				share += (1 - gpu.efficiency(g.Queries, g.busy)) * g.busy / p.capacity
			}
		}
		return share
	}
	if few, all := overhead(false), overhead(true); all <= few || all > few+0.01 {
		t.Errorf("batches' overhead takes %.3f of the time with few homes, and %.3f for stock callers", few, all)
	}
}

// The pool is that of market at a tenth of its scale. With no memory left, each rollout there takes copies from the quiet, large models.
func TestCopiesThatSaveAHopLeaveMemoryForRollouts(t *testing.T) {
	l := newLife(t, 100, 1, 2, true, stock{small, [3]int{120, 120, 120}}, stock{mid, [3]int{31, 25, 11}})
	before := l.hops()
	for i := range l.versions {
		l.versions[i].Unsteered = true
	}
	for i := range l.machines {
		l.machines[i].Copies = nil
	}
	for i, list := range Next(l.machines, l.versions).Lists {
		for _, c := range list {
			l.machines[i].Copies = append(l.machines[i].Copies, Copy{ID: c.ID, State: Held})
		}
	}
	var freeGB, allGB float64
	for _, c := range newPool(l.machines, l.versions).cells {
		freeGB, allGB = freeGB+c.freeGB, allGB+c.memoryGB
	}
	if after := l.hops(); freeGB < keptFree/2*allGB || after > before/2 {
		t.Errorf("%.3f of the memory is free, and second hops went from %.3f to %.3f", freeGB/allGB, before, after)
	}
}
