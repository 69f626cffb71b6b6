package controller

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"larkspur/internal/control/consensus/fixture"
)

// holds reports whether a JSON value has everything that another has.
func holds(got, want any) bool {
	object, ok := want.(map[string]any)
	if !ok {
		return reflect.DeepEqual(got, want)
	}
	fields, _ := got.(map[string]any)
	for key, value := range object {
		if !holds(fields[key], value) {
			return false
		}
	}
	return true
}

func TestLogsAndBackupsOfFormats3And4OpenWhole(t *testing.T) {
	for _, name := range []string{"format3", "format4"} {
		s := newStored(t, name)
		parse := func(snapshot []byte) (fields map[string]any) {
			s.must(json.Unmarshal(snapshot, &fields))
			delete(fields, "format")
			delete(fields, "learnt") // which goes on without a version
			return fields
		}
		var backup struct{ State []byte }
		s.must(json.Unmarshal(fixture.Read(t, name+".backup"), &backup))
		want := parse(backup.State)
		for range 2 { // the second run reads what the first has rewritten
			s.run()
			for i, c := range s.controllers {
				if !holds(parse(c.Snapshot()), want) {
					t.Errorf("%s: controller %d has\n%s\nand the release had\n%s", name, i, c.Snapshot(), backup.State)
				}
			}
		}

		start, err := Restore(backup.State, backup.State, time.Now())
		s.must(err)
		settings := func(fields map[string]any) any { return fields["config"].(map[string]any)["settings"] }
		if got := parse(start.Snapshot); !holds(settings(got), settings(want)) {
			t.Errorf("%s: the backup was restored as\n%s", name, start.Snapshot)
		}

	}
}
