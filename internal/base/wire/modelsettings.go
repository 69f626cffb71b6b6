package wire

import (
	"net/url"
	"strings"
)

// ModelSettings are a version's own settings, for machines that it shares with other models. Each is written as in a model's URL, so a
// list of tensors has commas between them. An empty one isn't given.
type ModelSettings struct {
	PerRow     string `json:"per_row,omitempty"`
	PerQuery   string `json:"per_query,omitempty"`
	Repeat     string `json:"repeat,omitempty"`
	SampleFile string `json:"sample_file,omitempty"`
}

// These values of PerRow name no tensor, so each query goes whole, whatever a machine's URL declares.
const (
	// NoRows is the operator's word.
	NoRows = ","
	// UnknownRows stands in for settings that the controllers were never told, or have lost in a restore. A file may replace it.
	UnknownRows = ",,"
)

// Known reports whether these are the version's own settings, and no stand-in for them.
func (s ModelSettings) Known() bool { return s.PerRow != UnknownRows }

// Tensors returns the settings that say how queries are merged and split. They can change scores, so a version never changes them.
func (s ModelSettings) Tensors() ModelSettings {
	s.SampleFile = ""
	return s
}

// Apply returns a model's URL with these settings. If they say anything of its tensors, the URL's own word on those is dropped whole,
// since another machine's URL may differ.
func (s ModelSettings) Apply(modelURL string) string {
	address, rawQuery, _ := strings.Cut(modelURL, "?")
	query, err := url.ParseQuery(rawQuery)
	if err != nil || s == (ModelSettings{}) {
		return modelURL // whoever opens a bad URL says what is wrong with it
	}
	if s.Tensors() != (ModelSettings{}) {
		query.Set("per_row", s.PerRow)
		query.Set("per_query", s.PerQuery)
		query.Set("repeat", s.Repeat)
	}
	if s.SampleFile != "" {
		query.Set("sample_file", s.SampleFile)
	}
	return address + "?" + query.Encode()
}
