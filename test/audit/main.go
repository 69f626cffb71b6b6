// Audit checks larkspur's promises from outside: it breaks real clusters under load, or judges records.
//
//	go run ./test/audit                  # every case
//	go run ./test/audit --cases disk     # those whose names match
//	go run ./test/audit faults.record    # records from bench or sim
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"larkspur/test/audit/judge"
	"larkspur/test/audit/rig"
)

const caseLimit = 3 * time.Minute

var (
	seed     = flag.Uint64("seed", 1, "draws the traffic, the victims and the storms")
	pattern  = flag.String("cases", "", "run the cases whose names match this regular expression")
	binary   = flag.String("binary", "", "the larkspur to audit (default: build it)")
	keep     = flag.String("dir", "", "keep logs and disks in a new folder in here (default: only after a violation, in the temporary folder)")
	parallel = flag.Int("parallel", max(1, min(4, runtime.NumCPU()/4)), "clusters at a time; each takes about a core")

	errViolated = errors.New("a promise was broken")
)

// totals counts the findings of all cases by grade, so that a run with known misses, edges or noise doesn't end as if it were clean.
var totals = struct {
	sync.Mutex
	count map[judge.Grade]int
}{count: map[judge.Grade]int{}}

func main() {
	flag.Parse()
	err := run()
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
	}
	fmt.Printf("In all: %d violations, %d KNOWN MISS, %d edges, %d laid to host noise.\n",
		totals.count[judge.Violation], totals.count[judge.KnownMiss], totals.count[judge.Edge], totals.count[judge.Noise])
	if err != nil {
		os.Exit(1)
	}
}

func run() error {
	planted, err := judge.SelfTest()
	if err != nil {
		return fmt.Errorf("self-test: %w", err)
	}
	fmt.Printf("self-test: found all %d planted violations\n", planted)
	if flag.NArg() > 0 {
		return judgeRecords(flag.Args())
	}
	dir, err := os.MkdirTemp(*keep, "larkspur-audit-")
	if err != nil {
		return err
	}
	if err = playCases(dir); errors.Is(err, errViolated) || *keep != "" {
		fmt.Println("Logs are in", dir)
		return err
	}
	return errors.Join(err, os.RemoveAll(dir))
}

func judgeRecords(paths []string) (verdict error) {
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		evidence, err := judge.ReadRecord(data)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if err := show(path, judge.Judge(evidence)); err != nil {
			verdict = err
		}
	}
	return verdict
}

func playCases(dir string) error {
	wanted, err := regexp.Compile(*pattern)
	if err != nil || *parallel < 1 {
		return errors.Join(errors.New("--cases needs a regular expression, and --parallel 1 or more"), err)
	}
	if *binary == "" {
		*binary = filepath.Join(dir, "larkspur")
		if out, err := exec.Command("go", "build", "-o", *binary, "larkspur/cmd/larkspur").CombinedOutput(); err != nil {
			return fmt.Errorf("build: %w: %s", err, out)
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var group errgroup.Group
	group.SetLimit(*parallel)
	none := fmt.Errorf("no case matches %q", *pattern)
	for _, c := range cases {
		if !wanted.MatchString(c.name) || ctx.Err() != nil {
			continue
		}
		none = nil
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, caseLimit)
			defer cancel()
			o := rig.Options{Binary: *binary, Dir: filepath.Join(dir, c.name), Seed: *seed, Controllers: c.controllers, Dispatchers: c.dispatchers, Scale: c.scale}
			return show(c.name, rig.Run(ctx, o, c.play))
		})
	}
	return errors.Join(group.Wait(), none)
}

func show(name string, r *judge.Report) error {
	totals.Lock()
	defer totals.Unlock()
	text := fmt.Sprintf("%s: %s\n", name, r.Summary)
	for _, f := range r.Findings {
		totals.count[f.Grade] += f.Count
		text += fmt.Sprintf("  %s %s, %d times\n      %s\n", f.Grade, f.Clause, f.Count, strings.Join(f.Examples, "\n      "))
	}
	if fmt.Print(text); r.Failed() {
		return errViolated
	}
	return nil
}
