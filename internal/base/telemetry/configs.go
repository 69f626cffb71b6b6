package telemetry

// OtherConfig is a configuration that some machines of one type have for a version, and that isn't known to be the version's own.
// They get none of its queries.
type OtherConfig struct {
	Model    string `json:"model"`
	Version  string `json:"version"`
	Type     string `json:"type"`
	Digest   string `json:"digest"`
	Machines int    `json:"machines"`
}
