package node

import (
	"io/fs"
	"net"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/witness"
)

// cpuFlags matches the features of an x86 processor. No other kind says whether it runs under a hypervisor.
var cpuFlags = regexp.MustCompile(`(?m)^flags\s*:(.*)$`)

// hardwareOf names the machine whose root is given, if Linux shows that it is a physical one. A clone of that has other addresses,
// so a later boot with the same ones is a reboot. An address counts only if its maker gave it to a card that is built in.
func hardwareOf(root fs.FS) witness.Hardware {
	read := func(name string) string {
		text, _ := fs.ReadFile(root, name) // what cannot be read proves nothing
		return strings.TrimSpace(string(text))
	}
	flags := cpuFlags.FindStringSubmatch(read("proc/cpuinfo"))
	if flags == nil || slices.Contains(strings.Fields(flags[1]), "hypervisor") || read("sys/hypervisor/type") != "" {
		return witness.Hardware{}
	}
	var addresses []string
	cards, _ := fs.Glob(root, "sys/class/net/*")
	for _, card := range cards {
		const madeUp = 2 // the bit of an address that no maker has assigned
		address, err := net.ParseMAC(read(path.Join(card, "address")))
		if err == nil && address[0]&madeUp == 0 && read(path.Join(card, "addr_assign_type")) == "0" && strings.HasPrefix(read(path.Join(card, "device/modalias")), "pci:") {
			addresses = append(addresses, address.String())
		}
	}
	return witness.HardwareOf(addresses...)
}

// homeLeaseOf returns the setting, or else the default. After a power cut that costs a physical machine nothing, and any other its length.
func homeLeaseOf(cfg *config.Config, r *roster.Roster, hardware witness.Hardware) time.Duration {
	switch self, _ := r.Own(cfg.Key); {
	case cfg.HomeLease != nil:
		return *cfg.HomeLease
	case hardware != witness.Hardware{}:
		return 7 * 24 * time.Hour
	case self != nil && self.PartTime:
		return time.Hour
	}
	return 0
}
