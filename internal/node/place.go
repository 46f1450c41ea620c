package node

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"runtime"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/witness"
)

// whereabouts holds the Place, the Machine, the System and the Hardware of a witness.Config.
type whereabouts struct {
	place    witness.Place
	machine  wire.NodeID
	system   uint64
	hardware witness.Hardware
	runtime  vfs.FS // see runtimeFolder
}

// findPlace says where this process runs, so that a later one can tell whether it has ended. The caller has claimed
// dir, and calls unlock once the node has stopped.
//
// The lock on the key is an abstract socket, which nothing reads. Only Linux has those, and they are of one network
// namespace. Elsewhere, and if another process has that lock, the lock on the folder is the only proof.
func findPlace(dir string, key ed25519.PrivateKey) (_ whereabouts, unlock func()) {
	device, inode := config.LockName(dir)
	unlock = func() {}
	if runtime.GOOS != "linux" { // all boots count as one, and a device's number can change with each
		return whereabouts{place: witness.NewPlace("", runtime.GOOS, "", inode)}, unlock
	}
	// A name that cannot be read proves less, which can only make a start wait for its operator.
	host, _ := os.Hostname()
	id, _ := os.ReadFile("/etc/machine-id")
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var namespace string
	if lock, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: fmt.Sprintf("@tidewater/%x", key.Public())}); err == nil {
		unlock = func() { _ = lock.Close() }
		namespace, _ = os.Readlink("/proc/self/ns/net")
	}
	machine := machineName(host, string(id), vfs.OS(dir).Stat(config.LockFile).Birth())
	return whereabouts{
		place: witness.NewPlace(machine, "boot "+string(boot), namespace, device+inode), machine: witness.MachineOf(machine),
		system: witness.SystemOf(machineName("", string(id), "")), hardware: hardwareOf(os.DirFS("/")),
	}, unlock
}

// noteStop is for a process that has claimed dir, and stops cleanly without having opened the node.
func noteStop(dir string, cfg *config.Config) error {
	at, unlock := findPlace(dir, cfg.Key)
	defer unlock()
	return witness.NoteStop(vfs.OS(dir), at.place)
}

// machineName returns what stays the same when a machine reboots, and differs between machines, or "" if nothing is known to.
// A host name alone does not, since all containers of one service share it, and most have no machine id. For those the
// birth of the folder's lock stands in: it is the same on the same volume, and another in every copy.
func machineName(host, id, lockBirth string) string {
	if known := strings.TrimSpace(id); known == "" || known == "uninitialized" {
		return lockBirth
	}
	return host + " " + id
}
