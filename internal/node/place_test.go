package node

import (
	"testing"

	"tidewater/internal/base/vfs"
)

func TestContainersWithOneHostNameAndNoMachineIDAreNotOneMachine(t *testing.T) {
	var births [2]string
	for i := range births {
		dir := vfs.OS(t.TempDir())
		if err := vfs.WriteFile(dir, "lock", nil); err != nil {
			t.Fatal(err)
		}
		births[i] = dir.Stat("lock").Birth()
	}
	for _, id := range []string{"", "\n", "uninitialized\n"} {
		if first := machineName("tidewater", id, births[0]); first != "" && first == machineName("tidewater", id, births[1]) {
			t.Errorf("with the machine id %q, two volumes are both on %q", id, first)
		}
		if machineName("before", id, "a volume") != machineName("after", id, "a volume") {
			t.Errorf("with the machine id %q, a new container on the same volume is another machine", id)
		}
	}
}
