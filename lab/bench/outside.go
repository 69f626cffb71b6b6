package bench

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/host"
	"larkspur/lab/record"
)

// outsideFault is something that someone else did to a whole host.
type outsideFault struct {
	kind      record.Kind
	host      string
	at, until time.Duration // since time 0
}

// parseOutside reads lines of the form "KIND HOST WHEN [FOR]". WHEN is a time since time 0, which fell at zero, or
// "@" and the seconds since 1970. Its errors start with the line's number.
func parseOutside(text string, zero time.Time) ([]outsideFault, error) {
	var faults []outsideFault
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		if words := strings.Fields(line); len(words) > 0 {
			f, err := parseFault(words, zero)
			if err != nil {
				return nil, fmt.Errorf("%d: %w", i+1, err)
			}
			faults = append(faults, f)
		}
	}
	return faults, nil
}

func parseFault(words []string, zero time.Time) (f outsideFault, err error) {
	if len(words) < 3 || len(words) > 4 {
		return f, errors.New("a fault is KIND HOST WHEN [FOR], such as: pause web2 30s 5s")
	}
	f = outsideFault{kind: record.Kind(words[0]), host: words[1], until: node.Never}
	if f.kind != record.Kill && f.kind != record.Pause && f.kind != record.Partition {
		return f, fmt.Errorf("the kind %q is not kill, pause or partition", f.kind)
	}
	if unix, ok := strings.CutPrefix(words[2], "@"); ok {
		seconds, err := strconv.ParseFloat(unix, 64)
		if err != nil || !(seconds > 0 && seconds < 1<<33) {
			return f, fmt.Errorf("%q is not a number of seconds since 1970", unix)
		}
		f.at = time.UnixMicro(int64(seconds * 1e6)).Sub(zero)
	} else {
		f.at, err = time.ParseDuration(words[2])
		if err != nil {
			return f, err
		}
	}
	if len(words) == 4 {
		length, err := time.ParseDuration(words[3])
		if err != nil || length < 0 || f.at+length < f.at {
			return f, fmt.Errorf("%q is not a length of time, such as 5s", words[3])
		}
		f.until = f.at + length
	}
	return f, nil
}

func readOutside(path string, zero time.Time) ([]outsideFault, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	faults, err := parseOutside(string(text), zero)
	if err != nil {
		return nil, fmt.Errorf("%s:%w", path, err)
	}
	return faults, nil
}

// outsideFaults returns the declared faults as a record has them: one for each role that the host ran.
func (c *cluster) outsideFaults(zero time.Duration) (faults []record.Fault, err error) {
	declared, err := readOutside(c.opts.Outside, time.Now().Add(zero-c.env.Now()))
	for _, d := range declared {
		if !slices.ContainsFunc(c.crew.Remotes, func(r *host.Remote) bool { return r.Name == d.host }) {
			return nil, fmt.Errorf("%s: there is no host %q", c.opts.Outside, d.host)
		}
		victims := map[node.Role][]string{}
		for name, m := range c.members {
			if m.host.Name == d.host && m.born-zero <= d.at {
				victims[m.Node.Role] = append(victims[m.Node.Role], name)
			}
		}
		for _, role := range []node.Role{node.Controller, node.Registrar, node.Cloud, node.Dispatcher, node.Worker} {
			if names := victims[role]; len(names) > 0 {
				slices.Sort(names)
				f := record.Fault{Kind: d.kind, At: d.at, Until: d.until, Role: role, Nodes: names}
				if d.kind == record.Kill && role == node.Worker {
					f.Until = node.Never // a host comes back without its workers
				}
				faults = append(faults, f)
			}
		}
	}
	return faults, err
}
