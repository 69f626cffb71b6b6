package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/profile"
	"larkspur/lab/proc"
)

// rig divides this host's cores: some for each machine, and of the rest, half for the balancer and half for the load.
type rig struct {
	*options
	machines      []*machine
	balancerCores []int
	catalog       *catalog.Catalog
}

type machine struct {
	typeName       string
	prefix         []string // of its worker's command
	url            string
	server, worker *process
}

func newRig(o *options) (*rig, error) {
	cores, err := proc.OwnCores()
	if err != nil {
		return nil, err
	}
	n := o.Cores * len(o.Speeds)
	if len(cores) < n+2 {
		return nil, fmt.Errorf("%d machines need %d cores, and this process has %d", len(o.Speeds), n+2, len(cores))
	}
	self, err := os.Executable()
	err = cmp.Or(err, os.MkdirAll(o.Dir, 0o755))
	if err != nil {
		return nil, err
	}
	loadFrom := (n + len(cores)) / 2
	r := &rig{options: o, balancerCores: cores[n:loadFrom]}
	for i, speed := range o.Speeds {
		m := &machine{typeName: fmt.Sprintf("m%d-speed-%v", i, speed), prefix: on(cores[i*o.Cores:][:o.Cores]...)}
		if speed < 1 {
			r.start("steal", append(on(cores[i]), self, stealCommand, fmt.Sprint(1-speed))...)
			m.prefix = append(m.prefix, "chrt", "--idle", "0")
		}
		m.server = r.start("server", slices.Concat(m.prefix, o.Server)...)
		if o.Apart {
			m.prefix = on(r.balancerCores...)
		}
		r.machines = append(r.machines, m)
	}
	for _, m := range r.machines {
		m.url, err = m.server.firstLine()
		if err != nil {
			return nil, err
		}
	}
	if _, err := r.start("taskset", "taskset", "--all-tasks", "--pid", "--cpu-list", list(cores[loadFrom:]), strconv.Itoa(os.Getpid())).output(); err != nil {
		return nil, err
	}
	runtime.GOMAXPROCS(len(cores) - loadFrom)
	return r, nil
}

func list(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

func on(cores ...int) []string { return []string{"taskset", "--cpu-list", list(cores)} }

func (r *rig) byGRPC() bool { return strings.HasPrefix(r.machines[0].url, "grpc") }

func (r *rig) path(name string) string { return filepath.Join(r.Dir, name) }

// profile measures every machine as a type of its own. They are all busy meanwhile, since cores that share a cache or a
// physical core slow each other down. None has a knee.
func (r *rig) profile() (err error) {
	var group errgroup.Group
	path, profiles := r.path("catalog.yaml"), make([]catalog.Catalog, len(r.machines))
	for i, m := range r.machines {
		group.Go(func() error {
			flags := []string{r.Bin, "profile", m.url, "--type", m.typeName, "--usd-per-hour=0.05", "--soak=0", "--duty=1", "--json"}
			text, err := r.start("profile", slices.Concat(m.prefix, flags, r.Profile)...).output()
			return cmp.Or(err, json.Unmarshal([]byte(text), &profiles[i]))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	joined := ""
	for _, c := range profiles {
		head, entry, _ := strings.Cut(profile.YAML(&c), "types:\n")
		joined = cmp.Or(joined, head+"types:\n") + entry
		curve := c.Types[0].Curve
		fmt.Printf("%s: %d slots, %v for 1 product, %v for %d, ±%.0f%%\n",
			c.Name, c.Types[0].Slots, curve.Time(1).Round(time.Microsecond), curve.Time(curve.Max()).Round(time.Microsecond), curve.Max(), 100*c.Types[0].SpeedSpread)
	}
	if err := os.WriteFile(path, []byte(joined), 0o644); err != nil {
		return err
	}
	r.catalog, err = catalog.Read(path)
	return err
}

// cpuTimes is what the machines' servers and workers have used.
type cpuTimes struct{ servers, workers time.Duration }

func (r *rig) cpu() (c cpuTimes) {
	for _, m := range r.machines {
		c.servers, c.workers = c.servers+m.server.cpu(), c.workers+m.worker.cpu()
	}
	return c
}

func (c cpuTimes) since(before cpuTimes) string {
	servers, workers := (c.servers - before.servers).Seconds(), (c.workers - before.workers).Seconds()
	return fmt.Sprintf("CPU: servers %.1f s, workers %.2f s (%.1f%%)", servers, workers, 100*workers/(servers+workers))
}

// process is a child, which ends when this program does.
type process struct {
	*proc.Child
	lines chan string // closed at its end
	err   error
}

func (r *rig) start(name string, command ...string) *process {
	const keptLines = 1024
	p := &process{lines: make(chan string, keptLines)}
	path, _ := exec.LookPath(command[0]) // starting it then fails
	log := r.path(name + ".log")
	p.Child = proc.Start(proc.Spec{
		Path: cmp.Or(path, command[0]), Args: command[1:], Env: os.Environ(), Log: log,
		Line: func(line []byte) {
			select {
			case p.lines <- string(line):
			default:
			}
		},
		Exited: func(_ time.Duration, err error) {
			if err != nil {
				said, _ := os.ReadFile(log)
				p.err = fmt.Errorf("%q: %w\n%s", command, err, said)
			}
			close(p.lines)
		},
	})
	return p
}

func (p *process) firstLine() (string, error) {
	if line, ok := <-p.lines; ok {
		return line, nil
	}
	return "", cmp.Or(p.err, errors.New("a command printed nothing"))
}

func (p *process) output() (string, error) {
	var text strings.Builder
	for line := range p.lines {
		text.WriteString(line + "\n")
	}
	return text.String(), p.err
}

func (p *process) cpu() time.Duration {
	if p == nil {
		return 0
	}
	usage, _ := p.Usage() // one that has ended uses none
	return usage.CPU
}

func (p *process) stop() {
	if p != nil {
		p.Signal(unix.SIGTERM)
		p.End(time.Now().Add(5 * time.Second))
	}
}
