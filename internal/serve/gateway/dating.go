package gateway

import (
	"fmt"
	"strconv"
	"time"

	"larkspur/internal/base/httploop"
	"larkspur/internal/base/process"
)

// Every query gets a time before which it can't have been sent, as its Query.Sent. The query is unavailable if that is
// further back than the registrars vouch for. Whole ones remember registrar.Cover more than that, for a wait in a
// balancer. So however long a copy has waited since that time, it gets no second response.
//
// The time is the earliest of three: the one that its connection proves (httploop.Earliest), the date that its caller gives,
// and the start of a pause from which this process has just woken. An undated request also counts as
// registrar.LeastCover old at least. Safety rests on no reset, since on a reset clients send their requests again, and those look new.
// journal/dating-requests.md has the cases.

const (
	// sentAtHeader dates a REST request or a unary call, as the parameter "sent_at" dates any query.
	sentAtHeader = "larkspur-sent-at"
	// maxAhead is how far a caller's clock may be ahead of ours.
	maxAhead = time.Second
	// longestStall is the longest that this process can stand still without its counting as a pause.
	longestStall = 400 * time.Millisecond
	// afterPause is how long clients get to bring the requests that they have queued during a pause.
	afterPause = time.Second
)

// sending is what a front knows of when a request was sent.
type sending struct {
	earliest httploop.Earliest
	date     time.Time // by its caller's clock; zero if it has none
}

// readDate takes the value of sentAtHeader, which may be empty.
func (s *sending) readDate(header string) *failure {
	if header == "" {
		return nil
	}
	microseconds, err := strconv.ParseUint(header, 10, 62)
	if err != nil {
		return invalid.because(fmt.Sprintf("%s must be a whole number of microseconds since 1970, and is %.32q", sentAtHeader, header))
	}
	if microseconds > 0 {
		s.date = time.UnixMicro(int64(microseconds))
	}
	return nil
}

// addDate takes the date in the job's body, which may be zero. It fails if the job's date is too far ahead.
func (j *Job) addDate(date time.Time, p process.Process) *failure {
	s := &j.sending
	if !date.IsZero() && (s.date.IsZero() || date.Before(s.date)) {
		s.date = date
	}
	if s.date.IsZero() {
		return nil
	}
	if ahead := s.date.Sub(p.Now()); ahead > maxAhead {
		return unavailable.because(fmt.Sprintf("its date is %v ahead of this server's clock, and may be %v ahead at most", ahead.Round(time.Millisecond), maxAhead))
	}
	return nil
}

// after returns the earliest that a request can have been sent, if its front's clock began at origin. A date covers the wait in
// the caller's own library. It counts as maxAhead earlier, since a first attempt may have been accepted so long before its date.
// The slow proof counts only while the registrars' memory is deep, since that makes up for what it leaves open.
func (s *sending) after(p process.Process, origin time.Time, deep bool) time.Time {
	if s.date.IsZero() && deep {
		return origin.Add(s.earliest.Likely)
	}
	if s.date.IsZero() {
		return origin.Add(s.earliest.Sent)
	}
	now := p.Now()
	return now.Add(-max(now.Sub(origin)-s.earliest.Written, now.Sub(s.date)+maxAhead))
}

// pauses notices when the backend's loop has stood still. A client that has queued requests meanwhile brings them on any
// connection that comes free, or on a new one.
type pauses struct {
	looked       time.Duration
	began, until time.Duration // of the latest pause, and the end of afterPause
}

// notice must be called more often than every longestStall. A longer gap between two calls is a pause.
func (p *pauses) notice(now time.Duration) {
	if now-p.looked > longestStall {
		if p.looked >= p.until { // or else the queues have had no time to drain, and the two pauses are one
			p.began = p.looked
		}
		p.until = now + afterPause
	}
	p.looked = now
}

// earliest returns when a request can have been sent, if its connection shows it to be from that time or later.
func (p *pauses) earliest(sent time.Duration) time.Duration {
	if p.looked < p.until {
		return min(sent, p.began)
	}
	return sent
}
