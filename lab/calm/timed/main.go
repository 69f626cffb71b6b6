// Timed runs a script that checks both answers and time, such as an example, beside a witness of stalls.
//
//	timed examples/lightgbm/run.sh
//
// If the host stalls, the script is stopped, and its checks of time are recorded as set aside. It then runs with LARKSPUR_SLOW_HOST=1,
// under which it must take long deadlines, and still check every answer. A failure with no stall before it stands,
// and so does a wrong answer, which the script reports at once by a line on its standard output that begins with "WRONG ANSWER".
package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/lab/calm"
)

// The host has stalled if it loses slack out of the shortest deadline that such a script has.
const deadline, slack = 250 * time.Millisecond, 50 * time.Millisecond

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: timed COMMAND [ARGUMENT...]")
	}
	var output bytes.Buffer
	first := command()
	first.Stdout = io.MultiWriter(os.Stdout, &output)
	lost, err := runUntilStall(first)
	if bytes.Contains(output.Bytes(), []byte("WRONG ANSWER")) {
		err = errors.New("it got a wrong answer")
	} else if lost > 0 {
		seen := fmt.Sprintf("stalls took %v of %v, and the slack is %v", lost.Round(time.Millisecond), deadline, slack)
		log.Printf("not judged: its deadlines: %s", seen)
		slow := command()
		slow.Env = append(os.Environ(), "LARKSPUR_SLOW_HOST=1")
		err = errors.Join(calm.Record(os.Args[1], "its deadlines", seen), slow.Run())
	}
	if err != nil {
		log.Fatalf("%s: %v", os.Args[1], err)
	}
}

func command() *exec.Cmd {
	cmd := exec.Command(os.Args[1], os.Args[2:]...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd
}

// runUntilStall returns what a stall took, or 0 if the command has ended first, and the command's result.
func runUntilStall(cmd *exec.Cmd) (lost time.Duration, err error) {
	calm.Begin()
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM}
	cmd.WaitDelay = time.Second // for a process that it has left behind with its output
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	defer func() {
		endSession(cmd.Process.Pid)
		err = <-ended // after which nothing writes its output
		if errors.Is(err, exec.ErrWaitDelay) {
			err = nil
		}
	}()
	for at := time.Now(); ; at = at.Add(slack) {
		time.Sleep(time.Until(at))
		if lost := calm.Between(at.Add(-deadline), at).Lost(); lost >= slack {
			return lost, nil
		}
		if time.Since(at) < slack && len(ended) > 0 { // and the witness has reported on all of its time
			return 0, nil
		}
	}
}

// endSession asks the processes of a session to end, and returns once they have, and so have freed their ports.
func endSession(session int) {
	const grace = 30 * time.Second
	asked := map[int]bool{}
	for began, left := time.Now(), true; left; time.Sleep(slack) {
		left = false
		folders, _ := filepath.Glob("/proc/[0-9]*")
		for _, folder := range folders {
			pid, _ := strconv.Atoi(filepath.Base(folder))
			if id, err := unix.Getsid(pid); err != nil || id != session || hasEnded(folder) {
				continue
			}
			left = true
			if time.Since(began) > grace {
				_ = syscall.Kill(pid, syscall.SIGKILL)
			} else if !asked[pid] {
				asked[pid], _ = true, syscall.Kill(pid, syscall.SIGTERM)
			}
		}
	}
}

// hasEnded is true of a zombie too.
func hasEnded(folder string) bool {
	_, err := os.Readlink(folder + "/exe")
	return err != nil
}
