package e2e

import (
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

func TestUpServesUntilCtrlC(t *testing.T) {
	u := newUser(t)
	up := u.start("up", "testdata/calm.yaml")
	up.awaitText("curl")
	curl := regexp.MustCompile(`curl (\S+) -d '(.*)'`).FindStringSubmatch(up.stdout.String())
	u.expectStatus("the printed query", http.StatusOK, func() int {
		code, body := statusAndText(http.Post(curl[1], "application/x-www-form-urlencoded", strings.NewReader(curl[2]))) //nolint:bodyclose // statusAndText closes it
		t.Log(body)
		if code == http.StatusOK && !strings.Contains(body, "scores") {
			t.Error("the answer has no scores")
		}
		return code
	})
	if status := u.start("status").succeed(); !strings.Contains(status, "small") {
		t.Errorf("status said %s", status)
	}

	u.expectNoCrashInLogs() // before it deletes them
	up.signal(syscall.SIGINT)
	up.succeed()
	if folders, _ := filepath.Glob(u.path("larkspur-*")); len(up.family()) > 0 || len(folders) > 0 {
		t.Errorf("left %v and %v", up.family(), folders)
	}
}

func TestNothingSurvivesTheParentsSIGKILL(t *testing.T) {
	up := newUser(t).start("up", "testdata/calm.yaml")
	up.awaitText("curl")
	if family := up.family(); len(family) < 15 {
		t.Fatalf("found only %v", family)
	}
	// A stopped process can't notice that its control pipe has closed.
	up.signalFamily(syscall.SIGSTOP)
	up.signal(syscall.SIGKILL)
	up.expectNothingLeft()
}

func TestNothingSurvivesAFailedStart(t *testing.T) {
	up := newUser(t).start("up", "testdata/calm.yaml", "--ports=10000-10002")
	if up.exit() == 0 || !strings.Contains(up.stderr.String(), "no free port") || len(up.family()) > 0 {
		t.Errorf("exit status %d, and left %v", up.exit(), up.family())
	}
}
