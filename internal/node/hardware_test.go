package node

import (
	"maps"
	"testing"
	"testing/fstest"

	"tidewater/internal/replication/witness"
)

func TestOnlyABuiltInCardOfAPhysicalMachineNamesIt(t *testing.T) {
	const card, address = "sys/class/net/eth0/", "3c:52:82:01:02:03"
	office := map[string]string{
		"proc/cpuinfo": "model name\t: PC\nflags\t\t: fpu vme sse2\n", "sys/class/net/lo/address": "00:00:00:00:00:00\n",
		card + "address": address + "\n", card + "addr_assign_type": "0\n", card + "device/modalias": "pci:v00008086\n",
	}
	for name, other := range map[string]map[string]string{
		"":                         nil,
		"under a hypervisor":       {"proc/cpuinfo": "flags\t\t: fpu hypervisor sse2\n"},
		"under Xen":                {"sys/hypervisor/type": "xen\n"},
		"that does not say":        {"proc/cpuinfo": "Features\t: fp asimd\n"},
		"with a made-up address":   {card + "address": "52:54:00:01:02:03\n"},
		"with one that was set":    {card + "addr_assign_type": "3\n"},
		"with a card that unplugs": {card + "device/modalias": "usb:v0BDA\n"},
		"in a container":           {card + "device/modalias": ""},
	} {
		files, root := maps.Clone(office), fstest.MapFS{}
		maps.Copy(files, other)
		for path, text := range files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		var want witness.Hardware
		if other == nil {
			want = witness.HardwareOf(address)
		}
		if got := hardwareOf(root); got != want {
			t.Errorf("a machine %s is %v, and not %v", name, got, want)
		}
	}
}
