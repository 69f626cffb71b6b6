// Flood measures a dispatcher's memory, and the other clients' service, while one client sends all it can and reads nothing.
//
//	go run ./test/audit/flood --binary ./larkspur --protocol grpc
//
// The judge doesn't see the flood, so it can't tell that the load is above the rating. Its findings under promise 2 are
// printed, and fail nothing.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"larkspur/test/audit/judge"
	"larkspur/test/audit/rig"
)

var (
	flood  rig.Flood
	binary = flag.String("binary", "larkspur", "the larkspur to measure")
	after  = flag.Duration("after", 8*time.Second, "how long to watch after the flood")
	target = flag.String("child", "", "be the flooding process, towards this address; the parent sets it")
)

func main() {
	flag.StringVar(&flood.Protocol, "protocol", "node", "node, grpc or rest")
	flag.IntVar(&flood.Connections, "connections", 1, "how many the client floods by")
	flag.IntVar(&flood.Products, "products", 100, "in each of its queries")
	flag.DurationVar(&flood.Deadline, "deadline", rig.Deadline, "of its queries")
	flag.DurationVar(&flood.For, "for", 20*time.Second, "how long it sends")
	rig.ServeAsWitness()
	flag.Parse()
	if *target != "" {
		queries, connections := flood.Send(*target)
		fmt.Printf("  the flood wrote %d queries on %d connections\n", queries, connections)
	} else if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "flood:", err)
		os.Exit(1)
	}
}

func run() (err error) {
	if flood.Protocol != "node" && flood.Protocol != "grpc" && flood.Protocol != "rest" {
		return fmt.Errorf("unknown protocol %q", flood.Protocol)
	}
	dir, err := os.MkdirTemp("", "larkspur-flood-")
	if err != nil {
		return err
	}
	fmt.Printf("%+v\n", flood)
	report := rig.Run(context.Background(), rig.Options{Binary: *binary, Dir: dir, Seed: 1, Controllers: 3, Dispatchers: 2, Scale: 1}, play)
	fmt.Println(" ", report.Summary)
	for _, f := range report.Findings {
		fmt.Printf("  %s %s, %d times: %s\n", f.Grade, f.Clause, f.Count, strings.Join(f.Examples, "; "))
		if f.Grade == judge.Violation && !strings.HasPrefix(f.Clause, "2.") {
			err = fmt.Errorf("a promise was broken; logs are in %s", dir)
		}
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(dir)
}

func play(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.5})
	d, marks := c.Busy(), []time.Duration{c.Now()}
	watch := func(phase string, span time.Duration) {
		var peaks []int
		for range span / time.Second {
			peak := 0
			for range 10 {
				c.Sleep(0.1)
				peak = max(peak, d.ResidentMiB())
			}
			peaks = append(peaks, peak)
		}
		fmt.Printf("  MiB %s, by second: %v\n", phase, peaks)
		marks = append(marks, c.Now())
	}
	watch("before", 3*time.Second)
	// A process of its own keeps the flood's garbage from pausing the other clients.
	child := exec.Command("/proc/self/exe", append(os.Args[1:], "--child", d.Addr(flood.Protocol))...)
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	if err := child.Start(); err != nil {
		c.Complain("stuck", "%v", err)
		return
	}
	watch("during", flood.For)
	if err := child.Wait(); err != nil {
		c.Complain("stuck", "the flood: %v", err)
	}
	watch("after", *after)
	c.Sleep(2 * rig.Deadline.Seconds())
	for i, phase := range []string{"before", "during", "after"} {
		fmt.Printf("  others %s: %s\n", phase, c.Served(marks[i], marks[i+1]))
	}
}
