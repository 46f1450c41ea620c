package memory

import (
	"testing"
	"testing/fstest"
)

func TestSpareIsTheLeastOfTheMachineAndItsCgroups(t *testing.T) {
	for want, files := range map[int64]map[string]string{
		4096: {"proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "max\n"},
		600: {
			"proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max": "max\n", "sys/fs/cgroup/a/memory.max": "1000\n",
			"sys/fs/cgroup/a/memory.current": "900\n", "sys/fs/cgroup/a/memory.stat": "anon 400\ninactive_file 300\nactive_file 200\n",
		},
		100: {"proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "2000\n", "sys/fs/cgroup/a/memory.high": "1000\n", "sys/fs/cgroup/a/memory.current": "900\n"},
		250: {
			"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "1000\n", "sys/fs/cgroup/memory.current": "900\n",
			"sys/fs/cgroup/memory.stat": "file_dirty 100\nfile_writeback 50\ninactive_file 300\n",
		},
		107: {
			"proc/self/cgroup": "4:memory:/\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "1000\n", "sys/fs/cgroup/memory/memory.usage_in_bytes": "900\n",
			"sys/fs/cgroup/memory/memory.stat": "total_dirty 20\ntotal_writeback 3\ntotal_inactive_file 30\n",
		},
		130: { // in a container
			"proc/self/cgroup": "5:cpu:/x\n4:memory:/docker/1\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "1000\n",
			"sys/fs/cgroup/memory/memory.usage_in_bytes": "900\n", "sys/fs/cgroup/memory/memory.stat": "active_file 1\ntotal_active_file 30\n",
		},
	} {
		root := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal:    8 kB\nMemAvailable:    4 kB\n")}}
		for name, text := range files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := new(Gauge).spareIn(root); got != want {
			t.Errorf("%d bytes are spare, not %d", got, want)
		}
	}
}
