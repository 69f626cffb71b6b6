package telemetry

// The states of a controller, as the leader sees it.
const (
	ControllerLeading    = "leading"
	ControllerVoting     = "voting"
	ControllerJoining    = "joining"    // it is being added, and has no vote yet
	ControllerRecovering = "recovering" // it has restarted, and has yet to copy the log
	ControllerSilent     = "silent"
)

// ControllerMember is one controller, as the leader sees it. Only Addr and State are known of one that it has never heard.
type ControllerMember struct {
	Name  string `json:"name"`
	Addr  string `json:"addr"`
	Admin string `json:"admin"` // where operators call it
	Zone  string `json:"zone,omitempty"`
	State string `json:"state"`
}

// MembersChange is a change of the controllers or the registrars that is under way.
type MembersChange struct {
	Doing    string `json:"doing"`
	WaitsFor string `json:"waits_for,omitempty"` // empty between two steps
	// NeedsOperator says that the wait may end only with the command that WaitsFor names.
	NeedsOperator bool `json:"needs_operator,omitempty"`
}
