// Package calm tells a test in real time whether the host stalled, so that it can set aside a check of time that the host spoiled.
//
// The witness is a process of its own (see Watch). So nothing that the product or the test does to its own processes, such as a
// pause or a SIGSTOP, counts as a stall. Time is lost while any one of the witness's threads is overdue.
// In a testing/synctest bubble, no time is ever lost.
package calm

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"
)

// NotJudgedEnv names a file that gets a line for each check that is set aside: the test, the check and what the witness saw, between tabs.
const NotJudgedEnv = "LARKSPUR_NOT_JUDGED"

// Aftermath is how long nodes get to find each other again after a stall.
const Aftermath = time.Second

var started = time.Now()

// isVirtual reports whether a time is a bubble's, whose clock starts in 2000.
func isVirtual(t time.Time) bool { return t.Before(started.Add(-24 * time.Hour)) }

// Span is a stretch of time. One from Begin lasts until it is asked about, or until End.
type Span struct{ from, to time.Time }

// Begin starts a Span, and the witness if this is the first.
func Begin() Span {
	if !isVirtual(time.Now()) {
		witness()
	}
	return Span{from: time.Now()}
}

// Between returns a Span of the past. The witness knows nothing from before the process's first call of Begin.
func Between(from, to time.Time) Span { return Span{from, to} }

// End returns the span up to now, unless it has ended already.
func (s Span) End() Span {
	if s.to.IsZero() {
		s.to = time.Now()
	}
	return s
}

// Length returns how long the span is, with its stalls.
func (s Span) Length() time.Duration { return s.End().to.Sub(s.from) }

// WithAftermath returns the span begun earlier by Aftermath, for what a stall that has just ended can still spoil.
func (s Span) WithAftermath() Span { return Span{s.from.Add(-Aftermath), s.to} }

func (s Span) gaps() gaps {
	if isVirtual(s.from) {
		return nil
	}
	return witness().between(s.from, earlier(s.End().to, time.Now()))
}

// Lost returns how much of the span the stalls took. It waits for the witness to report on the span's end, which takes about 40 ms.
func (s Span) Lost() time.Duration { return s.gaps().total() }

// Ran returns the length of the span without its stalls.
func (s Span) Ran() time.Duration {
	s = s.End()
	return s.Length() - s.Lost()
}

// Worst returns the most that the stalls took of any stretch of that length in the span.
func (s Span) Worst(stretch time.Duration) time.Duration { return s.gaps().worst(stretch) }

// Judges reports whether to make a check of one duration, or of one query's outcome, that has so much time to spare on a quiet host.
// If stalls took that much of the span, it records the check as set aside.
func (s Span) Judges(t testing.TB, check string, slack time.Duration) bool {
	t.Helper()
	s = s.End()
	return s.JudgesEach(t, check, s.Length(), slack)
}

// JudgesEach is Judges for a check of many things in the span, each of which takes up to limit. It is set aside if stalls took
// the slack out of any stretch that long.
func (s Span) JudgesEach(t testing.TB, check string, limit, slack time.Duration) bool {
	t.Helper()
	lost := s.Worst(limit)
	if lost == 0 || lost < slack {
		return true
	}
	SetAside(t, check, fmt.Sprintf("stalls took %v of %v, and the slack is %v", lost.Round(time.Millisecond), limit.Round(time.Millisecond), slack))
	return false
}

// SetAside logs that a check is not judged, and why, and adds it to the file that NotJudgedEnv names.
func SetAside(t testing.TB, check, seen string) {
	t.Helper()
	t.Logf("not judged: %s: %s", check, seen)
	if err := Record(t.Name(), check, seen); err != nil {
		t.Errorf("can't record a check that is set aside: %v", err)
	}
}

// Record adds a check that is set aside to the file that NotJudgedEnv names, if it names one.
func Record(test, check, seen string) error {
	path := os.Getenv(NotJudgedEnv)
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%s\t%s\t%s\n", test, check, seen)
	return errors.Join(err, file.Close())
}

// RefusalSlack is how much of a request's time, and of the Aftermath before it, stalls must take to explain its refusal. It is under
// every wait on a request's way. Some don't grow with the deadline, such as a dispatcher's for the registrars.
const RefusalSlack = 100 * time.Millisecond

// Excuses reports whether a stall overlapped the span of one request, and if so records its refusal or loss as set aside.
func (s Span) Excuses(t testing.TB) bool {
	t.Helper()
	return !s.WithAftermath().Judges(t, "a refusal", RefusalSlack)
}

// SkipRest ends a test that can't go on without an answer whose loss has been set aside. A test that has failed stays failed.
func SkipRest(t testing.TB) {
	t.Helper()
	if !t.Failed() {
		SetAside(t, "the rest of the test", "it needs an answer that was lost in a stall")
	}
	t.SkipNow()
}

// Within waits until a condition holds, and fails the test once the host has run for that long, stalls aside.
func Within(t testing.TB, limit time.Duration, what string, holds func() bool) {
	t.Helper()
	for span := Begin(); ; time.Sleep(5 * time.Millisecond) {
		waited := span.End()
		if holds() {
			return
		}
		if waited.Length() > limit && waited.Ran() > limit {
			t.Fatalf("it didn't come true within %v that %s", limit, what)
		}
	}
}
