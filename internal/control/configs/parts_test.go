package configs

import (
	"testing"

	"larkspur/internal/base/wire"
)

func TestAPartThatTheSavedDigestsLeaveOpenIsSettledByItsFirstReport(t *testing.T) {
	const cpu, gpu = "1 cpu", "1 gpu"
	// An earlier release has saved the first, and the operator has accepted the second.
	saved := Saved{cpu: "s-r"}.Accept("1", "t-r")
	for _, c := range []struct {
		what, key, digest string
		admitted          bool
	}{
		{"an unchanged machine", cpu, "s-r.d.flags", true},
		{"other flags", cpu, "s-r.d.other", false},
		{"an empty reshape", cpu, "s-r.e.flags", false},
		{"a worker of the earlier release", cpu, "s-r", true},
		{"whole queries", cpu, "s-r.d.flags.0", true},
		{"whole queries that the server joins", cpu, "s-r.d.flags.1", false},
		{"another type with other flags", gpu, "s-q.d.other", false},
		{"another type with an empty reshape", gpu, "s-q.e.flags", false},
		{"another type with its usual file", gpu, "u-q.d.flags", true},
		{"the accepted file", cpu, "t-r.f.flags", true},
		{"the accepted file with other flags", cpu, "t-r.f.other", false},
	} {
		saved = Judge{Version: "1"}.Settle(saved, []Report{{Copy: Copy{Key: c.key, Digest: c.digest}, Machines: 1}})
		if got := saved[c.key].Vouches(c.digest); got != c.admitted {
			t.Errorf("%s is vouched for: %v", c.what, got)
		}
	}
	if d := "s-r-c..flags"; wire.ParseConfigDigest(d).String() != d {
		t.Errorf("%s is read as %+v", d, wire.ParseConfigDigest(d))
	}
}
