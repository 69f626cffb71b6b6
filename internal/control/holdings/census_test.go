package holdings

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/place"
)

func TestTheCensusCountsCopiesFailuresAndMemory(t *testing.T) {
	r := newRig("a", "b")
	r.obey(r.round(0))
	r.wanted = append(r.wanted, place.Version{ID: "m/bad", MemoryGB: 2, Planned: 0.1})
	r.Touch()
	r.obey(r.round(time.Second))
	copies, memory := r.Census()
	good, bad := copies[catalog.ParseModelID("m/1")], copies[catalog.ParseModelID("m/bad")]
	if good.Held != 2 || good.Failed != 0 || bad.Held != 0 || bad.Failed != 1 || !strings.HasSuffix(bad.Failure, ": no such file") {
		t.Errorf("the copies are %+v and %+v", good, bad)
	}
	if memory.TotalGB != 8 || memory.UsedGB != 2 {
		t.Errorf("the memory is %+v", memory)
	}
}
