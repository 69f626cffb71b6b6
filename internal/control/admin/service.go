package admin

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
)

// Service is a controller that also answers operators. Call its methods on the node's goroutine.
type Service struct {
	*controller.Controller
	env     node.Env
	meter   *telemetry.Meter
	noCloud bool
	disk    *watchedDisk
	tickets *tickets
	swept   time.Duration // when the meter last dropped what the cluster no longer has
}

// request is an HTTP request on its way to the leader.
type request struct {
	Path    string                 `json:"path"`
	History bool                   `json:"history,omitempty"`
	Change  Change                 `json:"change"`
	Workers telemetry.WorkerFilter `json:"workers,omitzero"`
	Slowest telemetry.SlowFilter   `json:"slowest,omitzero"`
	Resent  bool                   `json:"resent,omitempty"` // see resentHeader
	Ticket  string                 `json:"ticket,omitempty"`
	// TicketAdded says that the caller sent no ticket, and that the controller which took the request got this one.
	TicketAdded bool `json:"ticket_added,omitempty"`
	// callerErr, if set, returns an error once the caller has hung up.
	callerErr func() error
}

type reply struct {
	Value json.RawMessage `json:"value,omitempty"`
	Error *Error          `json:"error,omitempty"`
}

// valueStart begins a reply that has a value. That may be a backup of any size, so it is passed on without being parsed.
const valueStart = `{"value":`

func (r reply) encode() json.RawMessage {
	if r.Error != nil {
		return value(r).Value
	}
	return slices.Concat([]byte(valueStart), r.Value, []byte("}"))
}

func decodeReply(body json.RawMessage) (r reply, err error) {
	if rest, hasValue := bytes.CutPrefix(body, []byte(valueStart)); hasValue {
		return reply{Value: bytes.TrimSuffix(rest, []byte("}"))}, nil
	}
	err = json.Unmarshal(body, &r)
	return r, err
}

// NewService starts a controller. It sets the options' OnSummary and Consensus.Serve.
func NewService(env node.Env, opts controller.Options) (*Service, error) {
	s := &Service{env: env, noCloud: opts.Provider == nil}
	s.meter = telemetry.NewMeter(s.limits)
	opts.OnSummary = s.observe
	opts.Consensus.Serve = func(body json.RawMessage, done func(json.RawMessage)) {
		s.serve(body, func(r reply) { done(r.encode()) })
	}
	s.disk = &watchedDisk{Disk: opts.Consensus.Disk, slack: func() time.Duration {
		if s.Controller == nil { // it is still starting
			return 0
		}
		return s.Member().Slack()
	}}
	opts.Consensus.Disk = s.disk
	var err error
	s.Controller, err = controller.New(env, opts)
	return s, err
}

// sweepEvery is how often the totals of retired versions, types and tenants are dropped.
const sweepEvery = time.Minute

func (s *Service) observe(dispatcher string, summary *config.Summary) {
	now := s.env.Now()
	s.meter.Observe(now, dispatcher, summary)
	if now-s.swept >= sweepEvery {
		s.swept = now
		s.meter.KeepOnly(listedIn(&s.Config().Settings))
	}
}

func listedIn(s *store.Settings) telemetry.Listed {
	listed := telemetry.Listed{Versions: map[catalog.ModelID]bool{}, Types: map[string]bool{}, Tenants: map[string]bool{}, Pipelines: map[string]bool{}}
	for i := range s.Pipelines {
		listed.Pipelines[s.Pipelines[i].Name] = true
	}
	for i := range s.Models {
		for _, v := range s.Models[i].Versions {
			listed.Versions[catalog.ModelID{Model: s.Models[i].Name, Version: v.Version}] = true
		}
	}
	for _, name := range s.Catalog.TypeNames() {
		listed.Types[name] = true
	}
	for _, t := range s.Tenants {
		listed.Tenants[t.Name] = true
	}
	return listed
}

// pass has the leader answer a request.
func (s *Service) pass(q request, done func(reply)) {
	if q.Path == changesPath && q.Ticket == "" {
		s.passWithTicket(q, done)
		return
	}
	s.Member().CallLeader(value(q).Value, func(body json.RawMessage, err error) {
		var r reply
		if err == nil {
			r, err = decodeReply(body)
		}
		if err != nil {
			r = s.failure(err)
		}
		done(r)
	})
}

// serve answers a request as the leader. It first confirms that it has a majority, so that no answer is a deposed
// leader's, and so that a change made without one is known not to be saved, instead of having an unknown outcome.
func (s *Service) serve(body json.RawMessage, done func(reply)) {
	var q request
	fields := json.NewDecoder(bytes.NewReader(body))
	fields.DisallowUnknownFields() // a later release may pass on what this one would skip
	if err := fields.Decode(&q); err != nil {
		done(s.failure(err))
		return
	}
	afterEdits := func(read func() any) {
		s.AfterEdits(func(err error) {
			if err != nil {
				done(s.failure(err))
			} else {
				done(value(read()))
			}
		})
	}
	confirmed := func(next func()) {
		s.Member().Confirm(func(err error) {
			if err != nil {
				done(s.failure(err))
			} else {
				next()
			}
		})
	}
	confirmed(func() {
		switch {
		case s.Config().Version.Number == 0:
			done(reply{Error: errorf(http.StatusServiceUnavailable, "the first version isn't saved yet")})
		case q.Path == changesPath:
			s.change(q, done)
		case q.Path == ticketPath:
			done(value(s.ticketsNow().issue(s.Config().Version.Number, s.Member().Slack())))
		case q.Path == basePath:
			done(value(bases{s.Config().Version.Number, s.EditAges()}))
		case q.Path == statusPath:
			done(value(s.status(q.History)))
		case q.Path == versionsPath:
			// This settles whether a change that got no answer was saved. The leadership may end during the wait for tickets.
			s.ticketsNow().settle(func() { confirmed(func() { afterEdits(func() any { return s.versions() }) }) })
		case q.Path == machinesPath:
			done(value(s.machines()))
		case q.Path == membersPath:
			afterEdits(func() any { return s.members() })
		case q.Path == workersPath:
			done(value(s.workers(q.Workers)))
		case q.Path == slowestPath:
			done(value(s.meter.Slowest(s.env.Now(), q.Slowest)))
		case q.Path == exportPath:
			s.export(done)
		case q.Path == backupPath:
			s.backup(done)
		default:
			done(reply{Error: errorf(http.StatusNotFound, "the leader doesn't know %s", q.Path)})
		}
	})
}

// backup answers after the edits that have arrived, and so after a roll call, which may find that this state is an old one.
func (s *Service) backup(done func(reply)) {
	var r reply
	finish := func(err error) {
		if err != nil {
			r = s.failure(err)
		}
		done(r)
	}
	s.AfterEdits(func(err error) {
		if err != nil {
			finish(err)
			return
		}
		members, version := len(s.Member().Roster().Voters()), s.Config().Version.Number
		s.Member().WithSnapshot(func(state []byte) { r = value(newBackup(members, version, state)) }, finish)
	})
}

// health answers for this controller alone.
func (s *Service) health() reply {
	if self := s.self(); self.Recovering == "" {
		return value(self)
	}
	return s.failure(consensus.ErrNotLeader)
}

func (s *Service) failure(err error) reply {
	code, text := http.StatusInternalServerError, err.Error()
	switch {
	case errors.Is(err, edits.ErrConflict):
		code = http.StatusConflict
	case errors.Is(err, edits.ErrInvalid):
		code = http.StatusBadRequest
	case errors.Is(err, controller.ErrBusy), errors.Is(err, errVoidTicket):
		code = http.StatusServiceUnavailable
	case errors.Is(err, consensus.ErrInDoubt), errors.Is(err, consensus.ErrNoAnswer):
		code = http.StatusGatewayTimeout
	case errors.Is(err, consensus.ErrNotLeader):
		code, text = http.StatusServiceUnavailable, "no leader has a majority of the controllers, so nothing was saved"
		if why := s.self().Recovering; why != "" {
			text = "nothing was saved, as this controller is recovering: " + why
		}
	}
	refusal := &Error{Code: code, Message: text, SlackSeconds: s.Member().Slack().Seconds()}
	if fields, ok := errors.AsType[*edits.Refusal](err); ok {
		refusal.Fields = &fields.Report
	}
	if s.Member().Removed() {
		refusal.Controllers = s.operatorAddrs()
	}
	return reply{Error: refusal}
}

func value(v any) reply {
	b, err := json.Marshal(v)
	if err != nil {
		return reply{Error: errorf(http.StatusInternalServerError, "%v", err)}
	}
	return reply{Value: b}
}
