package judge

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"time"
)

const rowBytes = 40

var le = binary.LittleEndian

// ReadRecord reads a file that `bench --record` or `sim --record` wrote, as docs/record.md describes it.
func ReadRecord(data []byte) (*Evidence, error) {
	data, ok := bytes.CutPrefix(data, []byte("larkspur record 1\n"))
	if !ok {
		return nil, errors.New("not a record of format 1")
	}
	e := new(Evidence)
	for len(data) >= 9 && len(data) >= 9+int(le.Uint32(data[1:])) {
		end := 5 + int(le.Uint32(data[1:]))
		kind, body := data[0], data[5:end]
		if crc32.ChecksumIEEE(body) != le.Uint32(data[end:]) {
			return nil, errors.New("the record is damaged")
		}
		var err error
		data = data[end+4:]
		switch {
		case kind == 'R':
			err = e.readRun(body)
		case e.Rate == nil:
			err = errors.New("it comes before the run")
		case kind == 'Q':
			err = e.readRows(body)
		case kind == 'F':
			err = e.readFacts(body)
		case kind == 'E':
			return e, nil
		}
		if err != nil {
			return nil, fmt.Errorf("chunk %c: %w", kind, err)
		}
	}
	return nil, errors.New("the record was cut short")
}

func (e *Evidence) readRun(body []byte) error {
	var run struct {
		RatedQPS   float64       `json:"rated_qps"`
		ClockError time.Duration `json:"clock_error"`
		Policy     string
		Scenario   struct {
			Actual      struct{ Types []Type }
			Budget      int64
			Controllers int
			Pool        map[string]int
			Demand      float64 `json:"demand_qps"`
			Auto        bool    `json:"auto_demand"`
			Workload    struct {
				GapCV   float64 `json:"gap_cv"`
				Classes []Class
			}
			Tenants       []Tenant
			Traffic       map[string]float64
			ClientTenants []string `json:"client_tenants"`
			Events        []struct {
				Flood   *Flood
				At      time.Duration
				Classes json.RawMessage
				Reclaim struct {
					Type       string
					SoldOutFor time.Duration `json:"sold_out_for"`
				}
			}
			Load []struct {
				At         time.Duration
				QPS, Rated float64
			}
		}
	}
	if err := json.Unmarshal(body, &run); err != nil {
		return err
	}
	s := run.Scenario
	if len(s.Load) == 0 {
		return errors.New("the scenario has no load")
	}
	e.Types, e.Budget, e.Controllers, e.Slack, e.End = s.Actual.Types, s.Budget, s.Controllers, run.ClockError, s.Load[len(s.Load)-1].At
	e.Declared, e.MayUnderRate = s.Workload.Classes, s.Workload.GapCV > 2 || slices.Contains([]string{"kairos", "kairos-guarded", "least-request"}, run.Policy)
	e.FixedPool = len(s.Pool) > 0
	if !s.Auto {
		e.Demand = s.Demand
	}
	for _, t := range s.Tenants {
		for client, name := range s.ClientTenants {
			if name == t.Name {
				t.Clients = append(t.Clients, strconv.Itoa(client))
			}
		}
		t.Traffic = s.Traffic[t.Name]
		e.Tenants = append(e.Tenants, t)
	}
	for _, event := range s.Events {
		if f := event.Flood; f != nil {
			f.At = event.At
			e.Floods = append(e.Floods, *f)
		}
		if event.Classes != nil {
			e.Faults = append(e.Faults, Fault{Kind: "classes", At: event.At, Until: Never})
		} else if r := event.Reclaim; r.SoldOutFor > 0 {
			e.Faults = append(e.Faults, Fault{Kind: "sold-out", Type: r.Type, At: event.At, Until: event.At + r.SoldOutFor})
		}
	}
	e.Rate = func(at time.Duration) float64 {
		for i, b := range s.Load[1:] {
			if a := s.Load[i]; a.At <= at && at < b.At {
				from, to := a.QPS+a.Rated*run.RatedQPS, b.QPS+b.Rated*run.RatedQPS
				return from + (to-from)*float64(at-a.At)/float64(b.At-a.At)
			}
		}
		return 0
	}
	return nil
}

func (e *Evidence) readFacts(body []byte) error {
	var f struct {
		Versions    []Version
		Saved, Used []Sighting
		Ledger      []Rental
		Faults      []Fault
		Stalls      []Stall
		Hosts       []struct {
			Host
			Clients []int
		}
	}
	err := json.Unmarshal(body, &f)
	e.Versions, e.Saved, e.Used = append(e.Versions, f.Versions...), append(e.Saved, f.Saved...), append(e.Used, f.Used...)
	e.Ledger, e.Faults = append(e.Ledger, f.Ledger...), append(e.Faults, f.Faults...)
	e.Stalls = append(e.Stalls, f.Stalls...)
	for _, h := range f.Hosts {
		for _, client := range h.Clients {
			h.Host.Clients = append(h.Host.Clients, strconv.Itoa(client))
		}
		e.Hosts = append(e.Hosts, h.Host)
	}
	return err
}

func (e *Evidence) readRows(body []byte) error {
	const local, wrong, again, stray = 8, 32, 64, 128
	line, rows, _ := bytes.Cut(body, []byte("\n"))
	var names []string
	if err := json.Unmarshal(line, &names); err != nil {
		return err
	}
	for ; len(rows) > 0; rows = rows[rowBytes:] {
		if len(rows) < rowBytes || int(le.Uint16(rows[32:])) >= len(names) {
			return errors.New("a row is malformed")
		}
		micros := func(offset int) time.Duration { return time.Duration(le.Uint32(rows[offset:])) * time.Microsecond }
		due, flags := time.Duration(le.Uint64(rows[8:])), rows[39]
		c := Attempt{
			ID: le.Uint64(rows), Due: due, Sent: due + micros(16), Ended: due + micros(20), Deadline: micros(24),
			Version: uint64(le.Uint32(rows[28:])), Dispatcher: names[le.Uint16(rows[32:])], Via: strconv.Itoa(int(le.Uint16(rows[34:]))),
			Size: int(le.Uint16(rows[36:])), Class: int(rows[38]), Outcome: Outcome(flags & 7), Local: flags&local != 0, Wrong: flags&wrong != 0,
		}
		if flags&stray != 0 {
			c.Purpose = Stray
		} else if flags&again != 0 {
			c.Purpose, c.Due = Again, c.Sent // the row has the first attempt's due time
		}
		e.Attempts = append(e.Attempts, c)
	}
	return nil
}
