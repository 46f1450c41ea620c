package gauge

import (
	"os"
	"testing"
	"testing/fstest"
)

func TestAReadingIsOfOwnCoresAndTheBusiestDevices(t *testing.T) {
	files := fstest.MapFS{}
	for name, text := range map[string]string{
		"proc/self/status": "Name:\tx\nCpus_allowed_list:\t0-1,3\n",
		"proc/self/cgroup": "7:blkio:/\n",
		"proc/stat":        "cpu  9 9 9 9 9 9 9 9\ncpu0 100 100 300 400 500 600 100 800 0 0\ncpu2 9 9 9 9 9 9 9 9\ncpu3 100 0 0 0 0 0 0 0\n",
		"proc/net/dev":     "Inter-| Receive\n lo: 9 0 0 0 0 0 0 0 999 0\n eth0: 9 2 0 0 0 0 0 0 70 6\n",
		"proc/net/snmp":    "Tcp: a b c d e f g h i InSegs OutSegs RetransSegs\nTcp: 1 200 120000 -1 9 9 9 9 9 9 50 5\nUdp: 9 9 9 9 9 9 9 9 9 9 9 9\n",
		"proc/diskstats":   "254 0 vda 11 0 2 0 5 0 4 0\n254 1 vdb 99 0 1 0 1 0 1 0\n",
		"sys/fs/cgroup/blkio/own/blkio.throttle.io_serviced_recursive":      "254:0 Read 3\n254:0 Write 8\nTotal 11\n",
		"sys/fs/cgroup/blkio/own/blkio.throttle.io_service_bytes_recursive": "254:0 Read 30\n254:0 Write 80\nTotal 110\n",
	} {
		files[name] = &fstest.MapFile{Data: []byte(text)}
	}
	want := Reading{Programs: 3, Kernel: 3, Network: 7, Disk: 5, Idle: 4, Stolen: 8, Reads: 11, BytesRead: 1024, BytesWritten: 2048, BytesSent: 70, PacketsSent: 6, PacketsReceived: 2, Segments: 50, Resent: 5}
	for range 2 {
		root := t.TempDir()
		if err := os.CopyFS(root, files); err != nil {
			t.Fatal(err)
		}
		if got := read(root); got != want {
			t.Errorf("with %q: got %v, want %v", files["proc/self/cgroup"].Data, got, want)
		}
		files["proc/self/cgroup"].Data, want[Reads], want[BytesRead], want[BytesWritten] = []byte("7:blkio:/own\n"), 3, 30, 80
	}
}
