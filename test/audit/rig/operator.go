package rig

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"larkspur/test/audit/judge"
)

func micros(usd float64) int64 { return int64(math.Round(usd * 1e6)) }

// post sends an operator's change to one controller. It returns the HTTP status, or 0 if no answer came.
func (n *Node) post(change map[string]any) (status int) {
	c := n.cluster
	request := must(http.NewRequestWithContext(c.ctx, http.MethodPost, "http://"+n.http+"/v1/changes", bytes.NewReader(must(json.Marshal(change)))))
	token := must(os.ReadFile(filepath.Join(c.credentials(), "operator.token")))
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	client := http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		c.Logf("%v at %s: %v", change, n.Name, err)
		if errors.Is(err, syscall.ECONNREFUSED) {
			return http.StatusServiceUnavailable
		}
		return 0
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // only for the log
	c.Logf("%v at %s: %d %.160s", change, n.Name, response.StatusCode, bytes.TrimSpace(body))
	return response.StatusCode
}

// base returns the version that a change is based on if it is sent now, or 0 if the controller can't say.
func (n *Node) base() uint64 {
	var latest struct{ Version uint64 }
	if response, err := http.Get("http://" + n.http + "/v1/base"); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&latest) // the change itself then fails
	}
	return latest.Version
}

// Change asks the leader for a change that must be saved.
func (c *Cluster) Change(key string, value any) {
	leader := c.Leader()
	if status := leader.post(map[string]any{key: value, "base_version": leader.base()}); status != http.StatusOK {
		c.Complain("operator", "%s %v gave %d", key, value, status)
	}
}

// Drain has a machine leave the pool.
func (c *Cluster) Drain(machine string) {
	defer c.fault(judge.Fault{Kind: "drain", Nodes: []string{machine}})()
	c.Change("drain", machine)
}

// SetPrice sets the price of new small boxes.
func (c *Cluster) SetPrice(usd float64) {
	defer c.fault(judge.Fault{Kind: "price", Type: "small", Amount: micros(usd)})()
	c.Change("price", map[string]any{"type": "small", "usd_per_hour": usd})
}

// Metric returns the sum of one of the leader's metrics.
func (c *Cluster) Metric(name string) (sum float64) {
	response, err := http.Get("http://" + c.Leader().http + "/metrics")
	check(err)
	defer response.Body.Close()
	for line := range strings.Lines(string(must(io.ReadAll(response.Body)))) {
		if fields := strings.Fields(line); strings.HasPrefix(line, "larkspur_"+name) {
			sum += must(strconv.ParseFloat(fields[len(fields)-1], 64))
		}
	}
	return sum
}

// command runs one of the operator's commands, and reports whether it succeeded.
func (c *Cluster) command(args ...string) bool {
	cmd := exec.CommandContext(c.ctx, c.binary, args...)
	cmd.Env = append(os.Environ(), "LARKSPUR_CREDENTIALS="+c.credentials())
	out, err := cmd.CombinedOutput()
	c.Logf("%v: %v: %.300q", args, err, out)
	return err == nil
}

// lastSaved returns the version that a controller has reported last, which is what an operator would read from it.
func (n *Node) lastSaved() (version uint64) {
	n.cluster.note(func(e *judge.Evidence) {
		for _, s := range e.Saved {
			if s.Node == n.Name {
				version = s.Version
			}
		}
	})
	return version
}

// TryBudget asks one controller for a budget, and reports whether it was acknowledged. A case should ask for each amount
// once only, so that the judge can tell which request a version came from.
func (n *Node) TryBudget(usd float64) bool {
	c := n.cluster
	f := judge.Fault{Kind: "budget", At: c.now(), Amount: micros(usd)}
	status := n.post(map[string]any{"budget_usd_per_hour": float64(f.Amount) / 1e6, "base_version": n.lastSaved()})
	f.Until, f.Unsure = c.now(), status == 0 || status == http.StatusGatewayTimeout
	f.Unsaved = status != http.StatusOK && !f.Unsure
	c.note(func(e *judge.Evidence) { e.Faults = append(e.Faults, f) })
	return status == http.StatusOK
}

// CommandBudget sets a budget by the operator's command, which is given this controller's address first.
func (n *Node) CommandBudget(usd float64) (saved bool) {
	c, admins := n.cluster, []string{n.http}
	for _, other := range c.Controllers {
		if other != n {
			admins = append(admins, other.http)
		}
	}
	f := judge.Fault{Kind: "budget", At: c.now(), Amount: micros(usd)}
	saved = c.command("budget", fmt.Sprint(usd), "--admin", strings.Join(admins, ","))
	f.Until, f.Unsure = c.now(), !saved
	c.note(func(e *judge.Evidence) { e.Faults = append(e.Faults, f) })
	return saved
}

// SetBudget asks the leader until about that budget is saved, which must be soon.
func (c *Cluster) SetBudget(usd float64) {
	c.await("a budget to be saved", 25*time.Second, func() bool {
		if c.Leader().TryBudget(usd) {
			return true
		}
		usd += 1e-6
		c.Sleep(0.2)
		return false
	})
}
