package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"larkspur/internal/control/admin"
)

const smallQuery = `{"inputs":[{"name":"shopper","datatype":"UINT64","shape":[1],"data":[7]},{"name":"products","datatype":"UINT64","shape":[1],"data":[1]}]}`

// cluster is a running `larkspur up`.
type cluster struct {
	*command
	admin.Target
}

func (u user) startCluster(flags ...string) cluster {
	c := cluster{command: u.start(append([]string{"up", "testdata/calm.yaml", "--json"}, flags...)...)}
	c.awaitText(`"controllers"`)
	if err := json.Unmarshal([]byte(c.stdout.String()), &c.Target); err != nil {
		u.Fatal(err)
	}
	return c
}

// processes returns the IDs of the cluster's processes in a role.
func (c cluster) processes(role string) (pids []int) {
	for pid, line := range c.family() {
		if words := strings.Fields(line); len(words) > 1 && words[1] == role {
			pids = append(pids, pid)
		}
	}
	return pids
}

func (c cluster) freeze(role string) (thaw func()) {
	send := func(s syscall.Signal) {
		for _, pid := range c.processes(role) {
			_ = syscall.Kill(pid, s) // it may have ended
		}
	}
	send(syscall.SIGSTOP)
	return func() { send(syscall.SIGCONT) }
}

// statusAndText returns status 0 and the error if there was no response.
func statusAndText(response *http.Response, err error) (int, string) {
	if err != nil {
		return 0, err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func (c cluster) inferURL() string {
	return "http://" + c.Dispatchers[0].HTTP + "/v2/models/ranker/infer"
}

func (c cluster) infer(body string) int {
	code, text := statusAndText(http.Post(c.inferURL(), "", strings.NewReader(body))) //nolint:bodyclose // statusAndText closes it
	if code == 0 {
		c.Log("a query got no status:", text)
	}
	return code
}

// awaitMetric waits until the sum of the series that match, over all controllers, has a value.
func (c cluster) awaitMetric(series string, want float64) {
	c.Helper()
	line := regexp.MustCompile(`(?m)^larkspur_` + series + ` (\S+)$`)
	c.await(series+" to be "+strconv.Itoa(int(want)), func() bool {
		sum, found := 0.0, false
		for _, addr := range c.Controllers {
			_, text := statusAndText(http.Get("http://" + addr + "/metrics")) //nolint:bodyclose // statusAndText closes it
			for _, m := range line.FindAllStringSubmatch(text, -1) {
				x, _ := strconv.ParseFloat(m[1], 64)
				sum, found = sum+x, true
			}
		}
		return found && sum == want
	})
}

// The metrics move as deploy/alerts_test.yml assumes.
func TestOutagesShowInTheMetrics(t *testing.T) {
	c := newUser(t).startCluster()
	c.awaitMetric("dispatchers_accepting", 2)

	thaw := c.freeze("registrar")
	c.awaitMetric("dispatchers_accepting", 0)
	named := `{"id":"a",` + smallQuery[1:] // a query without an ID needs no registrar
	for range 5 {
		if unavailable, invalid := c.infer(named), c.infer("{"); unavailable != 503 || invalid != 400 {
			t.Fatalf("got %d and %d", unavailable, invalid)
		}
	}
	c.awaitMetric(`queries_total{outcome="unavailable"}`, 5)
	c.awaitMetric(`queries_total{outcome="invalid"}`, 5)
	c.awaitMetric(`dispatcher_reporting{.*}`, 2)
	thaw()
	c.awaitMetric("dispatchers_accepting", 2)

	c.freeze("dispatcher")
	c.awaitMetric(`dispatcher_reporting{.*}`, 0)
	c.awaitMetric("dispatchers_accepting", 0)
}

func TestEmptyPoolShowsInTheMetrics(t *testing.T) {
	c := newUser(t).startCluster("--no-cloud")
	c.awaitMetric("rated_qps", 0)
	c.awaitMetric(`machines{state="serving".*}`, 0)
	if code := c.infer(smallQuery); code == http.StatusOK {
		t.Fatal("a query was answered")
	}
	c.awaitMetric(`queries_total{outcome="(?:overloaded|unavailable|deadline.exceeded)"}`, 1)
}

func TestControllerOutlivesTheReaderOfItsOutput(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(r, w *os.File){
		"gone": func(r, _ *os.File) { _ = r.Close() },
		"stuck": func(_, w *os.File) {
			size, _ := unix.FcntlInt(w.Fd(), unix.F_GETPIPE_SZ, 0)
			_, _ = w.Write(make([]byte, size))
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t)
			r, w, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			defer r.Close()
			defer w.Close()
			leave(r, w)
			u.start("certs", u.path("certs")).succeed()
			addr, adminAddr := freeAddr(t), freeAddr(t)
			cmd := exec.CommandContext(t.Context(), binary, "controller", "--credentials", u.path("certs"), "--controllers", addr, "--index=0", "--admin", adminAddr,
				"--dir", u.path("log"), "--new-cluster", "--registrars", freeAddr(t), "--scenario", "testdata/calm.yaml")
			cmd.Stdout, cmd.Stderr = w, w
			if err := cmd.Start(); err != nil {
				t.Fatal(err)
			}
			cluster{&command{user: u}, admin.Target{Controllers: []string{adminAddr}}}.awaitMetric("budget_dollars", 2)
			_ = cmd.Process.Signal(syscall.SIGTERM)
			if err := cmd.Wait(); err != nil {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}
