package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
)

// crash matches the start of what Go prints of a panic, one that an HTTP server recovers from too.
var crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |.*http2?: panic serving ).*(\n.*){0,40}`)

func (u user) expectNoCrash(where, log string) {
	if strings.Contains(log, "panic") || strings.Contains(log, "fatal error") { // the pattern is slow
		if found := crash.FindString(log); found != "" {
			u.Errorf("%s has a crash:\n%s", where, found)
		}
	}
}

// watchedHomes has the users' folders that watchLogs has been called for.
var watchedHomes sync.Map

// watchLogs has the nodes' logs in the user's folder searched for crashes, once the user's commands have ended.
func (u user) watchLogs() {
	if _, isWatched := watchedHomes.LoadOrStore(u.home, true); !isWatched {
		u.Cleanup(u.expectNoCrashInLogs)
	}
}

func (u user) expectNoCrashInLogs() {
	_ = filepath.WalkDir(u.home, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && (entry.Name() == "log" || filepath.Ext(path) == ".log") {
			text, _ := os.ReadFile(path) // a node that still runs may have deleted it
			u.expectNoCrash(path, string(text))
		}
		return nil
	})
}
