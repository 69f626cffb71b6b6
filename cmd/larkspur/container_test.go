package main

import (
	"testing"
	"testing/fstest"
)

func TestTheContainersMemoryLimitIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		groups string
		files  map[string]string
		want   int64
	}{
		"a pod, under version 2": {"0::/\n", map[string]string{"memory.max": "1024\n"}, 1024},
		"a parent's is lower":    {"0::/a/b\n", map[string]string{"a/b/memory.max": "4096\n", "a/memory.max": "2048\n"}, 2048},
		"no limit":               {"0::/a\n", map[string]string{"a/memory.max": "max\n"}, noLimit},
		"a pod, under version 1": {"5:cpu:/x\n4:memory:/kubepods/pod1\n", map[string]string{"memory/memory.limit_in_bytes": "512\n"}, 512},
		"another controller's":   {"5:cpu:/x\n", map[string]string{"x/memory.max": "1\n"}, noLimit},
		"no cgroups":             {"", nil, noLimit},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.groups)}}
		for file, text := range c.files {
			root["sys/fs/cgroup/"+file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := containerMemory(root); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestAWorkerNeedsNoSeat(t *testing.T) {
	seatOf := func(name string) int {
		c := workerCmd{Seat: seatIn(name)}
		c.Name = name
		return c.seat()
	}
	if got := seatOf("ranker-12"); got != 12 {
		t.Errorf("a StatefulSet's pod 12 got seat %d", got)
	}
	var cells [3]int
	for first := 'a'; first <= 'z'; first++ {
		for second := 'a'; second <= 'z'; second++ {
			cells[seatOf("ranker-7d9f-"+string(first)+string(second))%len(cells)]++
		}
	}
	if min(cells[0], cells[1], cells[2]) < 26*26/4 {
		t.Errorf("a Deployment's pods fall into three cells as %v", cells)
	}
}
