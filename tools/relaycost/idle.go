package main

import (
	"fmt"
	"slices"
	"time"

	"larkspur/lab/sample"
)

const (
	idleQueries = 200 // by each way
	idleGap     = 3 * time.Millisecond
	// idleCallTime is that of a quick model, to which what the cluster adds matters most.
	idleCallTime = time.Millisecond
)

// compareIdle calls a model server directly and through a cluster by turns, with one query open at a time.
func (r *rig) compareIdle(features int) error {
	cluster, err := r.startCluster(pool{features: features, machines: 1, slots: 2, real: true, callTime: idleCallTime})
	if err != nil {
		return err
	}
	defer cluster.stop()
	all, err := r.drawQueries(sample.Shape{Products: r.Products, Features: features}, false)
	if err != nil {
		return err
	}
	direct := contender{name: "direct", protocol: "grpc", addr: modelAddr(), measured: cluster.dispatcher, behind: cluster.others}
	ways := append([]contender{direct}, cluster.contenders()...)
	callers, times := make([]caller, len(ways)), make([][]time.Duration, len(ways))
	for i := range ways {
		callers[i], err = r.firstAnswer(&ways[i], all.pick())
		if err != nil {
			return fmt.Errorf("%s, when idle: %w", ways[i].name, err)
		}
		defer callers[i].Close()
	}
	for turn := range idleQueries * len(ways) {
		time.Sleep(idleGap)
		i, start := turn%len(ways), time.Now()
		if err := ask(callers[i], all.pick()); err != nil {
			return fmt.Errorf("%s, when idle: %w", ways[i].name, err)
		}
		times[i] = append(times[i], time.Since(start))
	}
	fmt.Printf("idle, with %d features and a model server  median ms  added    p99\n", features)
	for i, way := range ways {
		median := percentile(times[i], 50)
		fmt.Printf("          %-31s %9.2f %6.2f %6.2f\n", way.name, median, median-percentile(times[0], 50), percentile(times[i], 99))
	}
	return nil
}

// percentile is in milliseconds.
func percentile(times []time.Duration, percent int) float64 {
	slices.Sort(times)
	return times[len(times)*percent/100].Seconds() * 1000
}
