package rig

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"larkspur/test/audit/judge"
)

// watchHost notes when a short sleep overruns.
func (l *load) watchHost() {
	for c := l.cluster; !l.stopped.Load(); {
		from := c.now()
		time.Sleep(2 * time.Millisecond)
		if to := c.now(); to-from > 20*time.Millisecond {
			c.note(func(e *judge.Evidence) { e.Waits = append(e.Waits, judge.Span{From: from, To: to}) })
		}
	}
}

// watchWaits notes when the kernel kept one of a process's threads waiting for a core. A busy or blocked one doesn't count.
func (c *Cluster) watchWaits(pid int, exited <-chan struct{}) {
	for waited := map[string]time.Duration{}; ; {
		files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid)) // without them, nothing is laid to the host
		var longest time.Duration
		for _, file := range files {
			var ran, total time.Duration
			text, _ := os.ReadFile(file)
			if _, err := fmt.Sscan(string(text), &ran, &total); err == nil {
				longest, waited[file] = max(longest, total-waited[file]), total
			}
		}
		if now := c.now(); longest > 25*time.Millisecond {
			c.note(func(e *judge.Evidence) { e.Waits = append(e.Waits, judge.Span{From: now - longest, To: now}) })
		}
		select {
		case <-exited:
			return
		case <-time.After(50 * time.Millisecond):
		}
	}
}
