package memory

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
		"no limit":               {"0::/a\n", map[string]string{"a/memory.max": "max\n"}, NoLimit},
		"a pod, under version 1": {"5:cpu:/x\n4:memory:/kubepods/pod1\n", map[string]string{"memory/memory.limit_in_bytes": "512\n"}, 512},
		"another controller's":   {"5:cpu:/x\n", map[string]string{"x/memory.max": "1\n"}, NoLimit},
		"no cgroups":             {"", nil, NoLimit},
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
