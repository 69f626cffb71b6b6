package controller

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/consensus/fixture"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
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
	t.Parallel()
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
				if !holds(parse(asReleased(c.Snapshot())), want) {
					t.Errorf("%s: controller %d has\n%s\nand the release had\n%s", name, i, c.Snapshot(), backup.State)
				}
			}
		}

		start, err := store.Restore(backup.State, backup.State, time.Now())
		s.must(err)
		settings := func(fields map[string]any) any { return fields["config"].(map[string]any)["settings"] }
		if got := parse(asReleased(start.Snapshot)); !holds(settings(got), settings(want)) {
			t.Errorf("%s: the backup was restored as\n%s", name, start.Snapshot)
		}

	}
}

func backupIn(s *stored, file string) []byte {
	var backup struct{ State []byte }
	s.must(json.Unmarshal(fixture.Read(s.t, file), &backup))
	return backup.State
}

// 970dbd39 wrote these. It added three tenants, rolled a version out to 40%, and took the early backup on a budget of $5. It then
// revoked a tenant, replaced another's token, cut to $3, restored that backup, added a tenant, revoked the default one and cut to $2.50.
func TestALogAndBackupsOfFormat5OpenWhole(t *testing.T) {
	s := newStored(t, "format5")
	final, early := backupIn(s, "format5.backup"), backupIn(s, "format5-early.backup")
	var want map[string]any
	s.must(json.Unmarshal(final, &want))
	for _, inLimits := range []string{"from", "budget", "cut", "tokens"} { // which the restores below check
		delete(want["restoration"].(map[string]any), inLimits)
	}
	delete(want, "origins")
	delete(want, "format")
	for range 2 { // the second run reads what the first has rewritten
		s.run()
		for i, c := range s.controllers {
			var got map[string]any
			s.must(json.Unmarshal(asReleased(c.Snapshot()), &got))
			if !holds(got, want) {
				t.Errorf("controller %d has\n%s\nand the release had\n%s", i, c.Snapshot(), final)
			}
		}
	}

	for witness, folder := range map[string][]byte{"the log": s.controllers[0].Snapshot(), "the final backup": final} {
		start, err := store.Restore(early, folder, time.UnixMilli(1<<42))
		s.must(err)
		restored, err := store.Open(start.Snapshot)
		s.must(err)
		var tenants []string
		for _, x := range restored.Settings.Tenants {
			tenants = append(tenants, fmt.Sprint(x.Name, " ", x.Revoked, " ", x.TokenHash != ""))
		}
		// What the release kept through its restore is a list of void tokens, without their tenants.
		if cut := restored.Limits.Budget.Amount; cut != catalog.FromUSD(2.5) || len(restored.Settings.Models) != 1 ||
			!slices.Equal(tenants, []string{"default true false", "kept false true", "revoked false false", "rotated false false"}) {
			t.Errorf("beside %s, the early backup gave a cut to $%.2f and the tenants %q", witness, cut.USD(), tenants)
		}
	}
}

// 6f59a2f6 wrote these. Each run added three tenants, rolled version 2 out, and took the early backup on a budget of $5. It then
// revoked a tenant, replaced another's token and cut to $3. The run without shared machines restored that backup. Each then added a
// model, rolled version 3 out to 40%, set a price, and cut to $2.50.
//
// ad381864 wrote those of format 7. It was founded from a file with two models and three tenants, applied version 2, and took the early
// backup. It then revoked a tenant, replaced another's token, applied version 3 and rolled that back, rolled the other model's next
// version out to 40%, set a price, and cut to $2.50. 21d73ed4 wrote those of format 8, in the same steps.
func TestLogsAndBackupsOfFormats6To8OpenWhole(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"format6", "format6-shared", "format7", "format8"} {
		s := newStored(t, name)
		final, early := backupIn(s, name+".backup"), backupIn(s, name+"-early.backup")
		parse := func(snapshot []byte) (fields map[string]any) {
			s.must(json.Unmarshal(snapshot, &fields))
			delete(fields, "format")
			return fields
		}
		backup, err := store.Open(final)
		s.must(err)
		opened := [][]byte{backup.Snapshot()}
		for range 2 { // the second run reads what the first has rewritten
			s.run()
			for _, c := range s.controllers {
				opened = append(opened, c.Snapshot())
			}
		}
		for _, snapshot := range opened {
			if !holds(parse(snapshot), parse(final)) {
				t.Fatalf("%s was opened as\n%s\nand the release had\n%s", name, snapshot, final)
			}
		}

		start, err := store.Restore(early, final, time.UnixMilli(1<<42))
		s.must(err)
		restored, err := store.Open(start.Snapshot)
		s.must(err)
		var tenants []string
		for _, x := range restored.Settings.Tenants {
			tenants = append(tenants, fmt.Sprint(x.Name, " ", x.TokenHash != ""))
		}
		if cut := restored.Limits.Budget.Amount; cut != catalog.FromUSD(2.5) || restored.Format() != store.LatestFormat ||
			!slices.Equal(tenants, []string{"default false", "kept true", "rotated false"}) {
			t.Errorf("%s: the early backup gave format %d, a cut to $%.2f and the tenants %q", name, restored.Format(), cut.USD(), tenants)
		}
	}
}

// That release remembered no version as proven, and its last file has no canary.
func TestRolloutsOfFormat7GoOnUnderTheNewRules(t *testing.T) {
	t.Parallel()
	s := newStored(t, "format7")
	final, err := store.Open(backupIn(s, "format7.backup"))
	s.must(err)
	if !final.Settings.Model("search").Revives(map[string]int{"2": whole / 2, "3": whole / 2}) {
		t.Error("a file may bring back the version that the release rolled back")
	}
	early, err := store.Open(backupIn(s, "format7-early.backup"))
	s.must(err)
	m := early.Settings.Model("search").Clone()
	s.must(m.Prepare("1"))
	m.Start(rollout.Command{Version: "1", Canary: whole / 20, Weight: whole})
	if m.Rollout.Phase != rollout.Shifting {
		t.Errorf("going back is in the phase %s", m.Rollout.Phase)
	}
}
