// Audit checks larkspur's promises from outside: it breaks real clusters under load, or judges records.
//
//	go run ./test/audit                  # every case
//	go run ./test/audit --cases disk     # those whose names match
//	go run ./test/audit faults.record    # records from bench or sim
package main

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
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

// files holds the scenarios that `larkspur bench` plays. Its records show what the Go client drops, and it can play noise.
//
//go:embed scenarios rig/catalog.yaml rig/zones.yaml
var files embed.FS

var (
	seed     = flag.Uint64("seed", 1, "draws the traffic, the victims and the storms")
	pattern  = flag.String("cases", "", "run the cases whose names match this regular expression")
	binary   = flag.String("binary", "", "the larkspur to audit (default: build it)")
	keep     = flag.String("dir", "", "keep logs and disks in a new folder in here (default: only after a violation, in the temporary folder)")
	parallel = flag.Int("parallel", max(1, runtime.NumCPU()/4), "clusters at a time; each takes about a core")
	child    = flag.String("child", "", "play this case in --dir, and print its report as JSON; the parent sets it")

	errViolated = errors.New("a promise was broken, or a case is void")
)

// totals counts the findings of all cases by grade, so that a run with edges doesn't end as if it were clean.
var totals = struct {
	sync.Mutex
	count map[judge.Grade]int
}{count: map[judge.Grade]int{}}

func main() {
	rig.ServeAsWitness()
	flag.Parse()
	if *child != "" {
		if err := playChild(); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	err := run()
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
	}
	fmt.Printf("In all: %d violations, %d void, %d edges.\n",
		totals.count[judge.Violation], totals.count[judge.Void], totals.count[judge.Edge])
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
	err = playCases(dir)
	if errors.Is(err, errViolated) || *keep != "" {
		fmt.Println("Logs are in", dir)
		return err
	}
	return errors.Join(err, os.RemoveAll(dir))
}

func judgeRecords(paths []string) (verdict error) {
	for _, path := range paths {
		report, err := judgeRecord(path)
		if err != nil {
			return err
		}
		if err := show(path, report); err != nil {
			verdict = err
		}
	}
	return verdict
}

func judgeRecord(path string) (*judge.Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	evidence, err := judge.ReadRecord(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return judge.Judge(evidence), nil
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
	for _, name := range caseNames() {
		if !wanted.MatchString(name) || ctx.Err() != nil {
			continue
		}
		none = nil
		group.Go(func() error { return show(name, playApart(ctx, name, filepath.Join(dir, name))) })
	}
	return errors.Join(group.Wait(), none)
}

func caseNames() (names []string) {
	paths, _ := fs.Glob(files, "scenarios/*.yaml") // the pattern is well formed
	for _, path := range paths {
		names = append(names, "bench-"+strings.TrimSuffix(filepath.Base(path), ".yaml"))
	}
	for _, c := range cases {
		names = append(names, c.name)
	}
	return names
}

// playApart gives a case a process and a network of its own, so that it can drop packets, and delays no other case.
func playApart(ctx context.Context, name, dir string) *judge.Report {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", "--child", name, "--dir", dir, "--binary", *binary, "--seed", fmt.Sprint(*seed))
	cmd.Stderr = os.Stderr
	rig.Isolate(cmd)
	report := new(judge.Report)
	out, err := cmd.Output()
	if err == nil {
		err = json.Unmarshal(out, report)
	}
	if err != nil {
		report.Add(judge.Void, "evidence", "the case gave no report: %v", err)
	}
	return report
}

func playChild() error {
	if err := rig.EnterNetwork(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), caseLimit)
	defer cancel()
	for _, c := range cases {
		if c.name == *child {
			o := rig.Options{Binary: *binary, Dir: *keep, Seed: *seed, Controllers: c.controllers, Dispatchers: c.dispatchers, Scale: c.scale, Models: modelsFor(c.name)}
			o.Habits = strings.HasPrefix(c.name, "habits-")
			if c.name == "subsets" {
				o.Clients, o.Rated = subsetClients(), subsetLoad
			}
			return json.NewEncoder(os.Stdout).Encode(rig.Run(ctx, o, c.play))
		}
	}
	report, err := playBench(ctx, strings.TrimPrefix(*child, "bench-"), *keep)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(report)
}

// playBench judges a bench's record. The bench's own verdict is left in its log.
func playBench(ctx context.Context, name, dir string) (*judge.Report, error) {
	if err := os.CopyFS(dir, files); err != nil {
		return nil, err
	}
	record := filepath.Join(dir, "record")
	cmd := exec.CommandContext(ctx, *binary, "bench", filepath.Join(dir, "scenarios", name+".yaml"), "--seed", fmt.Sprint(*seed), "--record", record)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, verdict := cmd.CombinedOutput()
	if err := os.WriteFile(filepath.Join(dir, "bench.log"), out, 0o600); err != nil {
		return nil, err
	}
	report, err := judgeRecord(record)
	if err != nil {
		return nil, errors.Join(err, verdict)
	}
	if verdict != nil && !report.Failed() {
		report.Add(judge.Void, "evidence", "the bench itself failed: see bench.log")
	}
	return report, nil
}

func show(name string, r *judge.Report) error {
	totals.Lock()
	defer totals.Unlock()
	text := fmt.Sprintf("%s: %s\n", name, r.Summary)
	for _, f := range r.Findings {
		totals.count[f.Grade] += f.Count
		text += fmt.Sprintf("  %s %s, %d times\n      %s\n", f.Grade, f.Clause, f.Count, strings.Join(f.Examples, "\n      "))
	}
	fmt.Print(text)
	if r.Failed() {
		return errViolated
	}
	return nil
}
