package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/members"
)

const (
	membersPath = "/v1/members"
	// progressEvery is how often a client asks how far a change of the members has come.
	progressEvery = 200 * time.Millisecond
)

// Members is the controllers and the registrars.
type Members struct {
	Controllers []telemetry.ControllerMember `json:"controllers"`
	Registrars  []telemetry.Registrar        `json:"registrars"`
	Change      *telemetry.MembersChange     `json:"members_change,omitempty"`
	// WordAbout is for members.Edit.About.
	WordAbout *members.Subjects `json:"word_about,omitempty"`
}

func (s *Service) members() Members {
	m := Members{Controllers: []telemetry.ControllerMember{}, Registrars: s.meter.Registrars()}
	if driver := s.Members(); driver != nil {
		m.Controllers, m.Change = driver.Status()
		m.Registrars, m.WordAbout = driver.Registrars(m.Registrars), driver.Subjects()
	}
	return m
}

// operatorAddrs returns where operators can call the controllers that this one has heard from.
func (s *Service) operatorAddrs() (addrs []string) {
	for _, addr := range s.Member().Roster().Addrs() {
		if admin := s.Member().Standing(addr).Admin; admin != "" {
			addrs = append(addrs, admin)
		}
	}
	return addrs
}

// Members returns the controllers and the registrars. The client calls any new controllers from then on, too.
func (c *Client) Members(ctx context.Context) (m Members, err error) {
	err = c.do(ctx, membersPath, nil, &m)
	for _, member := range m.Controllers {
		c.learn(member.Admin)
	}
	return m, err
}

// ChangeMembers saves a change of the members, and waits until it is complete. It calls progress for each new thing that the change
// waits for.
func (c *Client) ChangeMembers(ctx context.Context, change Change, progress func(telemetry.MembersChange)) (Members, error) {
	if _, err := c.Change(ctx, change); err != nil {
		return Members{}, err
	}
	for shown := ""; ; time.Sleep(progressEvery) {
		m, err := c.Members(ctx)
		switch {
		case err != nil:
			return m, fmt.Errorf("the change is saved, and goes on by itself, but its progress is unknown: %w", err)
		case m.Change == nil && !m.shows(change.Members):
			return m, errors.New("the change was saved, but has since been withdrawn or reversed")
		case m.Change == nil:
			return m, nil
		case m.Change.WaitsFor != shown && m.Change.WaitsFor != "":
			shown = m.Change.WaitsFor
			progress(*m.Change)
		}
	}
}

// shows reports whether the members are as an edit leaves them.
func (m *Members) shows(e *members.Edit) bool {
	has := func(addr string) bool {
		if e.Role == node.Controller {
			return slices.ContainsFunc(m.Controllers, func(c telemetry.ControllerMember) bool { return c.Addr == addr })
		}
		return slices.ContainsFunc(m.Registrars, func(r telemetry.Registrar) bool { return r.Addr == addr })
	}
	return (e.Add == "" || has(e.Add)) && !has(e.Remove)
}

// addrs returns the operator addresses that the client knows.
func (c *Client) addrs() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.controllers)
}

// learn adds operator addresses. If the operator insisted on TLS, that goes for these too.
func (c *Client) learn(addrs ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, addr := range addrs {
		if addr != "" && strings.HasPrefix(c.controllers[0], "https://") {
			addr = "https://" + addr
		}
		if addr != "" && !slices.Contains(c.controllers, addr) {
			c.controllers = append(slices.Clip(c.controllers), addr)
		}
	}
}
