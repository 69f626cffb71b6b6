package calm

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	crowdEvery = 200 * time.Millisecond
	// The cores are crowded if they are nearly full, and other programs have a good part of them.
	fullShare, leastOthersShare = 0.9, 0.3
	// mostOthersShare leaves the test the part that a busy thread would get beside four others.
	mostOthersShare = 0.8
)

// crowd measures the time that other programs take from full cores. A sleeping thread hardly feels that, since Linux lets it go first.
// The test's own processes are no crowd, or a product that wasted CPU would excuse itself.
type crowd struct {
	cores *unix.CPUSet
	// isOwn has the test's process and its descendants as true, and the other living processes as false.
	isOwn      map[int]bool
	looked     time.Time
	busy, all  int64         // the cores' clock ticks
	ownAtCrowd map[int]int64 // each own process's ticks, if the cores were full at the last look
}

// watchCrowds writes the crowds around a test's process, until the witness or the test ends.
func watchCrowds(test int, out io.Writer) error {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		return err
	}
	parent := test
	if p, _ := readProcess(test); p.parent > 0 {
		if above, _ := readProcess(p.parent); above.name == "go" { // it builds and tests other packages meanwhile
			test = p.parent
		}
	}
	c := &crowd{cores: &cores, isOwn: map[int]bool{test: true}}
	for isWatched := true; isWatched; time.Sleep(crowdEvery) {
		if g, isCrowded := c.look(time.Now()); isCrowded {
			write(out, "crowded", g)
		}
		witness, _ := readProcess(os.Getppid())
		isWatched = witness.parent == parent
	}
	return nil
}

// look returns a gap as long as the time that others have taken since the last look, if they crowded the cores.
func (c *crowd) look(now time.Time) (g gap, isCrowded bool) {
	last := *c
	c.looked, c.ownAtCrowd = now, nil
	c.busy, c.all = coreTicks(c.cores)
	busy, all := float64(c.busy-last.busy), float64(c.all-last.all)
	if all <= 0 || busy < fullShare*all {
		return gap{}, false
	}
	c.ownAtCrowd = c.ownTicks()
	for pid, ticks := range c.ownAtCrowd {
		busy -= float64(ticks - last.ownAtCrowd[pid])
	}
	lost := time.Duration(min(busy/all, mostOthersShare) * float64(now.Sub(last.looked)))
	return gap{now.Add(-lost), now}, last.ownAtCrowd != nil && busy >= leastOthersShare*all
}

// coreTicks leaves out what a hypervisor withheld, which the sleeping threads see.
func coreTicks(cores *unix.CPUSet) (busy, all int64) {
	text, _ := os.ReadFile("/proc/stat") // without it, no crowd is seen
	for line := range strings.Lines(string(text)) {
		if len(line) < 4 || line[:3] != "cpu" || line[3] == ' ' {
			continue
		}
		var core int
		var user, nice, system, idle, disk int64
		if n, _ := fmt.Sscan(line[3:], &core, &user, &nice, &system, &idle, &disk); n == 6 && cores.IsSet(core) {
			busy += user + nice + system
			all += user + nice + system + idle + disk
		}
	}
	return busy, all
}

func (c *crowd) ownTicks() map[int]int64 {
	ticks, living := map[int]int64{}, map[int]bool{}
	entries, _ := os.ReadDir("/proc")
	for _, e := range entries {
		if pid, err := strconv.Atoi(e.Name()); err == nil {
			living[pid] = c.owns(pid)
			if living[pid] {
				p, _ := readProcess(pid)
				ticks[pid] = p.ticks
			}
		}
	}
	c.isOwn = living
	return ticks
}

func (c *crowd) owns(pid int) bool {
	if _, isKnown := c.isOwn[pid]; !isKnown {
		p, ok := readProcess(pid)
		c.isOwn[pid] = ok && c.owns(p.parent)
	}
	return c.isOwn[pid]
}

type process struct {
	name   string
	parent int
	ticks  int64 // with those of the children that it has waited for
}

func readProcess(pid int) (p process, ok bool) {
	raw, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	text := string(raw)
	from, to := strings.IndexByte(text, '('), strings.LastIndexByte(text, ')')
	fields := strings.Fields(text[to+1:])
	if from < 0 || len(fields) < 15 {
		return p, false
	}
	p.name = text[from+1 : to]
	p.parent, _ = strconv.Atoi(fields[1])
	for _, field := range fields[11:15] {
		n, _ := strconv.ParseInt(field, 10, 64)
		p.ticks += n
	}
	return p, true
}
