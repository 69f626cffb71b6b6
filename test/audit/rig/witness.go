package rig

import (
	"encoding/json"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/test/audit/judge"
)

const (
	witnessVariable = "LARKSPUR_AUDIT_WITNESS"
	witnessTick     = 4 * time.Millisecond
	minStall        = 20 * time.Millisecond // far under half of Deadline, which is the least that counts
)

// ServeAsWitness never returns if this process was started as a cluster's witness. Every program that calls Run must call it first.
// The witness echoes a byte to itself at real-time priority, and prints its shield, and then each round that came late.
func ServeAsWitness() {
	if os.Getenv(witnessVariable) == "" {
		return
	}
	runtime.LockOSThread()
	out, shield := json.NewEncoder(os.Stdout), "real-time"
	if unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0) != nil {
		shield = "none"
	}
	check(out.Encode(shield))
	pair, message, tick := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM, 0)), []byte{0}, unix.NsecToTimespec(int64(witnessTick))
	for last := time.Now(); ; {
		_ = unix.Nanosleep(&tick, nil) // an interrupted sleep only makes a round early
		must(unix.Write(pair[0], message))
		must(unix.Read(pair[1], message))
		due, now := last.Add(witnessTick), time.Now()
		last = now
		if now.Sub(due) >= minStall {
			check(out.Encode([2]time.Time{due, now}))
		}
	}
}

func (c *Cluster) startWitness(moreClients []string) {
	cmd := exec.CommandContext(c.ctx, "/proc/self/exe")
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), witnessVariable+"=1"), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	reports := json.NewDecoder(must(cmd.StdoutPipe()))
	check(cmd.Start())
	host := judge.Host{Name: "host", Clients: slices.Concat(interfaces, moreClients)}
	check(reports.Decode(&host.Witness))
	c.note(func(e *judge.Evidence) { e.Hosts = []judge.Host{host} })
	go func() {
		for span := [2]time.Time{}; reports.Decode(&span) == nil; {
			c.note(func(e *judge.Evidence) {
				e.Stalls = append(e.Stalls, judge.Stall{Host: host.Name, At: span[0].Sub(c.began), Until: span[1].Sub(c.began)})
			})
		}
		_ = cmd.Wait() // it is killed when the case ends
	}()
}
