package kubernetes

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"larkspur/test/kubernetes/standin"
)

// patience only ends a step that hangs. It outlasts Helm's own wait, which then says what wasn't ready.
const patience = 6 * time.Minute

// user has a namespace that enforces the restricted Pod Security Standard, and one shell in a copy of the release's folder.
type user struct {
	*testing.T
	namespace string
	began     time.Time
	input     io.Writer
	output    *os.File
	lines     *bufio.Reader
}

func newUser(t *testing.T, namespace string) *user {
	t.Parallel()
	return newSoleUser(t, namespace)
}

func newSoleUser(t *testing.T, namespace string) *user {
	home := t.TempDir()
	check(os.CopyFS(filepath.Join(home, "deploy"), os.DirFS(filepath.Join(release, "deploy"))))
	output, w, err := os.Pipe()
	check(err)
	defer w.Close()
	// A user's commands run on a host of their own, so they must not take the cores from a cluster that is under load.
	shell := exec.Command("nice", "bash", "-e", "-o", "pipefail")
	shell.Dir, shell.Stdout, shell.Stderr = home, w, w
	shell.Env = []string{
		"HOME=" + home, "PATH=" + release + ":" + os.Getenv("PATH"), "KUBECONFIG=" + cluster.Kubeconfig(namespace),
		"IMAGE=" + image, "NEW_IMAGE=" + newImage, "MODEL_IMAGE=" + modelImage,
	}
	u := &user{T: t, namespace: namespace, began: time.Now(), input: must(shell.StdinPipe()), output: output, lines: bufio.NewReader(output)}
	check(shell.Start())
	t.Cleanup(func() {
		_ = shell.Process.Kill()
		for _, mishap := range cluster.Mishaps(namespace) {
			t.Error(mishap)
		}
		if t.Failed() {
			u.showLogs()
		}
		// Clusters that were left running took half of four cores, and the later tests missed deadlines.
		check(cluster.Resource(standin.Namespaces).Delete(context.Background(), namespace, meta.DeleteOptions{}))
	})
	u.run("trap 'echo " + endOfScript + " $?' EXIT")
	u.run("kubectl create namespace " + namespace + " && kubectl label namespace " + namespace + " pod-security.kubernetes.io/enforce=restricted")
	return u
}

// showLogs ends with the controllers', since a long output is often cut to its end.
func (u *user) showLogs() {
	logs := cluster.Logs(u.namespace)
	for _, ofControllers := range []bool{false, true} {
		for _, name := range slices.Sorted(maps.Keys(logs)) {
			isSilentSidecar := logs[name] == "" && !strings.HasSuffix(name, ".larkspur")
			if lines := strings.Split(logs[name], "\n"); strings.Contains(name, "controller") == ofControllers && !isSilentSidecar {
				u.Logf("== %s\n%s", name, strings.Join(lines[max(0, len(lines)-12):], "\n"))
			}
		}
	}
}

// endOfScript is the line that follows a script's output. If the shell has exited, its status comes after that.
const endOfScript = "end-of-script"

// run returns a script's output. Every command in it must succeed.
func (u *user) run(script string) string {
	u.Helper()
	must(fmt.Fprintf(u.input, "{\n%s\n} </dev/null\nprintf '\\n%s\\n'\n", script, endOfScript))
	check(u.output.SetReadDeadline(time.Now().Add(patience)))
	var out strings.Builder
	for {
		line, err := u.lines.ReadString('\n')
		if line == endOfScript+"\n" {
			return strings.TrimSpace(out.String())
		}
		if err != nil || strings.Contains(line, endOfScript) {
			u.Fatalf("this failed (%v):\n%s\n%s%s", err, script, &out, line)
		}
		out.WriteString(line)
	}
}

var shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")

// steps returns the shell blocks of the manual, by their section's heading.
func steps() map[string][]string {
	found := map[string][]string{}
	for _, section := range strings.Split(string(must(os.ReadFile(filepath.Join(release, "docs/kubernetes.md")))), "\n## ") {
		heading, _, _ := strings.Cut(section, "\n")
		for _, block := range shellBlock.FindAllStringSubmatch(section, -1) {
			found[heading] = append(found[heading], block[1])
		}
	}
	return found
}

// follow runs one of the shell blocks under a heading of the manual.
func (u *user) follow(heading string, block int) string {
	u.Helper()
	out := u.run(steps()[heading][block])
	u.Logf("%3.0f s: %s, block %d", time.Since(u.began).Seconds(), heading, block)
	return out
}

// connect starts the port forwards, in place of any earlier ones.
func (u *user) connect() {
	u.Helper()
	u.run(`for job in $(jobs -p); do kill "$job" 2>/dev/null || true; done; wait`)
	u.follow("Connect", 0)
	u.await("the forward to listen", func() error {
		conn, err := net.Dial("tcp", "localhost:8001")
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

// install follows the manual with more flags for Helm. The commands then go to the Service, since only one test can forward the ports.
func (u *user) install(flags string) {
	u.Helper()
	u.run(strings.TrimSpace(steps()["Install"][0]) + " " + flags)
	u.operate()
}

func (u *user) operate() {
	u.Helper()
	u.follow("Install", 1)
	u.run(`export LARKSPUR_CREDENTIALS=$PWD/credentials LARKSPUR_ADMIN=$(kubectl get service larkspur-admin -o jsonpath='{.spec.clusterIP}'):7001`)
}

// await calls try until it returns no error.
func (u *user) await(what string, try func() error) {
	u.Helper()
	for limit := time.Now().Add(patience); ; time.Sleep(250 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Now().After(limit) {
			u.Fatalf("gave up waiting for %s: %v", what, err)
		}
	}
}

// status is the part of `larkspur status` that the tests read.
type status struct {
	Budget       float64 `json:"budget_usd_per_hour"`
	Billed       float64 `json:"ledger_usd_per_hour"`
	Demand       float64 `json:"demand_qps"`
	Rated        float64 `json:"rated_qps"`
	Ready        bool
	CutPending   bool `json:"cut_pending"`
	CloudAnswers bool `json:"cloud_answers"`
	Controller   struct{ Name string }
	Dispatchers  []struct{ Name string }
}

func (u *user) awaitStatus(what string, ok func(status) bool) (s status) {
	u.Helper()
	u.await(what, func() error {
		s = status{}
		text := u.run("larkspur status --json || true")
		if err := json.Unmarshal([]byte(text), &s); err != nil {
			return fmt.Errorf("%w: %s", err, text)
		}
		if !ok(s) {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
	return s
}

func (u *user) secret(name string) map[string][]byte {
	return must(standin.Get[core.Secret](cluster.API, standin.Secrets, u.namespace, name)).Data
}

// pods leaves out those of Jobs.
func (u *user) pods() []core.Pod {
	all := must(standin.List[core.Pod](cluster.API, standin.Pods, u.namespace))
	return slices.DeleteFunc(all, func(pod core.Pod) bool { return pod.Labels[componentLabel] == "apply" })
}

// awaitReplaced waits until none of some earlier pods is left.
func (u *user) awaitReplaced(old []core.Pod) {
	u.Helper()
	u.await("the old pods to end", func() error {
		for _, pod := range u.pods() {
			if slices.ContainsFunc(old, func(o core.Pod) bool { return o.UID == pod.UID }) {
				return fmt.Errorf("%s is still there", pod.Name)
			}
		}
		return nil
	})
}
