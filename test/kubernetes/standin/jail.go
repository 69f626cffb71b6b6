package standin

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// jailVariable holds a jail, as JSON, for a process that is to become a container.
const jailVariable = "STANDIN_JAIL"

// jail is what a container's process sees.
type jail struct {
	Root, Hostname       string
	SandboxPID           int
	Mounts               []mount
	User, Group, FSGroup int
	Command, Env         []string
}

type mount struct {
	From, To string
	ReadOnly bool
}

// BecomeContainer returns at once, unless a Cluster has started this process for a container. Call it first in TestMain.
func BecomeContainer() {
	text, isContainer := os.LookupEnv(jailVariable)
	if !isContainer {
		return
	}
	var j jail
	check(json.Unmarshal([]byte(text), &j))
	runtime.LockOSThread() // a network namespace is a thread's
	network := must(os.Open(fmt.Sprintf("/proc/%d/ns/net", j.SandboxPID)))
	check(unix.Setns(int(network.Fd()), unix.CLONE_NEWNET))
	check(unix.Sethostname([]byte(j.Hostname)))
	j.mountAll()
	check(unix.Chroot(j.Root))
	check(os.Chdir("/"))
	check(syscall.Setgroups([]int{j.FSGroup}))
	check(syscall.Setgid(j.Group))
	check(syscall.Setuid(j.User))
	check(syscall.Exec(j.Command[0], j.Command, j.Env))
}

func (j *jail) mountAll() {
	check(unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	writeFile(filepath.Join(j.Root, "dev/null"), nil)
	check(os.Mkdir(filepath.Join(j.Root, "proc"), 0o755))
	for _, m := range j.Mounts {
		check(os.MkdirAll(filepath.Join(j.Root, m.To), 0o755))
	}
	for _, m := range append([]mount{{j.Root, "/", true}, {"/dev/null", "/dev/null", false}}, j.Mounts...) {
		to := filepath.Join(j.Root, m.To)
		check(unix.Mount(m.From, to, "", unix.MS_BIND, ""))
		if m.ReadOnly {
			check(unix.Mount("", to, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
		}
	}
	check(unix.Mount("proc", filepath.Join(j.Root, "proc"), "proc", 0, ""))
}
