package calm

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"math"
	"os"
	"os/exec"
	"slices"
	"sort"
	"strconv"
	"sync"
	"time"
)

// roleEnv makes a binary that imports this package run as the witness, or, given a test's process ID, as its watcher of crowds.
const roleEnv, witnessRole = "LARKSPUR_CALM_ROLE", "witness"

func init() {
	var err error
	switch role := os.Getenv(roleEnv); role {
	case "":
		return
	case witnessRole:
		err = Watch(os.Stdout)
	default:
		test, _ := strconv.Atoi(role)
		err = watchCrowds(test, os.Stdout)
	}
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(0)
}

// runAs starts this binary again.
func runAs(role string, out *os.File) (*os.Process, error) {
	cmd := exec.Command("/proc/self/exe")
	cmd.Args, cmd.Env, cmd.Stdout = []string{"stalls"}, []string{roleEnv + "=" + role}, out
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("start the witness of stalls: %w", err)
	}
	return cmd.Process, nil
}

type gap struct{ from, to time.Time }

// gaps are in order, and don't overlap.
type gaps []gap

// with returns their union with one more.
func (g gaps) with(n gap) gaps {
	first := sort.Search(len(g), func(i int) bool { return !g[i].to.Before(n.from) })
	end := first
	for ; end < len(g) && !g[end].from.After(n.to); end++ {
		n = gap{earlier(n.from, g[end].from), later(n.to, g[end].to)}
	}
	return slices.Replace(g, first, end, n)
}

// within returns a copy of their parts between two times.
func (g gaps) within(from, to time.Time) (parts gaps) {
	for i := sort.Search(len(g), func(i int) bool { return g[i].to.After(from) }); i < len(g) && g[i].from.Before(to); i++ {
		parts = append(parts, gap{later(from, g[i].from), earlier(to, g[i].to)})
	}
	return parts
}

func (g gaps) total() (sum time.Duration) {
	for _, each := range g {
		sum += each.to.Sub(each.from)
	}
	return sum
}

// worst returns the most that they take of any stretch of that length.
func (g gaps) worst(length time.Duration) (most time.Duration) {
	for _, each := range g {
		most = max(most, g.within(each.from, each.from.Add(length)).total())
	}
	return most
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// witnessLog is what this process's witness has written. It goes through a file and is read on demand, since a test could take a
// goroutine for a leak.
type witnessLog struct {
	sync.Mutex
	process *os.Process
	file    *os.File
	offset  int64
	seen    time.Time
	gaps    gaps
}

// witness starts one at the first call.
var witness = sync.OnceValue(func() *witnessLog {
	file, err := os.CreateTemp("", "larkspur-stalls-")
	if err != nil {
		panic(err)
	}
	_ = os.Remove(file.Name())
	w := &witnessLog{file: file}
	w.process, err = runAs(witnessRole, file)
	if err != nil {
		panic(err)
	}
	w.between(time.Now(), time.Now())
	return w
})

// between waits until the witness has reported on that time, and returns its gaps.
func (w *witnessLog) between(from, to time.Time) gaps {
	w.Lock()
	defer w.Unlock()
	const nap, mostNaps = 5 * time.Millisecond, 12_000
	for naps := 0; w.seen.Before(to); naps++ {
		if naps == mostNaps {
			panic("the witness of stalls has fallen silent")
		}
		if naps > 0 {
			w.Unlock()
			time.Sleep(nap)
			w.Lock()
		}
		w.read()
	}
	return w.gaps.within(from, to)
}

func (w *witnessLog) read() {
	text, err := io.ReadAll(io.NewSectionReader(w.file, w.offset, math.MaxInt32))
	if err != nil {
		panic(err)
	}
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	w.offset += int64(len(text))
	at := func(seconds float64) time.Time { return time.UnixMicro(int64(seconds * 1e6)) }
	for line := range bytes.Lines(text) {
		var kind string
		var from, to float64
		if n, _ := fmt.Sscan(string(line), &kind, &from, &to); n == 3 {
			w.gaps = w.gaps.with(gap{at(from), at(to)})
		} else if kind == "seen" {
			w.seen = at(from)
		}
	}
}
