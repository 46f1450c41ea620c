package command

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
)

const hostIsTrusted = `The host is fully trusted: it can read, change and delete every record of the archive,
answer in its name, and read its write and reader tokens.`

func newMirrorHostCommand() *cobra.Command {
	var dir, addr string
	cmd := &cobra.Command{
		Use: "host ARCHIVE", Short: "Run another member's mirror beside your node", Args: cobra.ExactArgs(1),
		Long: "Make the mirror of another member in your node's folder. Your node runs it from then on.\n" +
			"It takes as much disk as that member's archive, and answers some of its searches.\n\n" + hostIsTrusted,
		Example: "  tidewater mirror host harbor --dir lighthouse",
		RunE: func(cmd *cobra.Command, args []string) error {
			return hostMirror(dir, args[0], addr, cmd.OutOrStdout())
		},
	}
	dirFlag(cmd, &dir, "the folder of your own node")
	cmd.Flags().StringVar(&addr, "addr", "", "HOST:PORT of a further open port for the mirror; without one it only dials out")
	return cmd
}

func newMirrorUseCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use: "use KEY", Short: "Have your node use the mirror that another member hosts", Args: cobra.ExactArgs(1),
		Long: "Have your node use the mirror with the key that `tidewater mirror host` printed, in place of any other.\n" +
			"Take the key from the host itself. A steward must have admitted the mirror. A running node restarts.\n\n" + hostIsTrusted,
		RunE: func(cmd *cobra.Command, args []string) error { return useMirror(dir, args[0], cmd.OutOrStdout()) },
	}
	dirFlag(cmd, &dir, "the node's folder")
	return cmd
}

// loadMember reads the folder of a node, which may be running, for a command that writes there.
func loadMember(dir string) (*config.Config, *roster.Roster, error) {
	cfg, err := config.Load(dir)
	if err != nil {
		return nil, nil, err
	}
	members, err := roster.Peek(vfs.OS(dir), cfg.Roster)
	return cfg, members, err
}

func hostMirror(dir, archive, addr string, out io.Writer) error {
	host, members, err := loadMember(dir)
	if err != nil {
		return err
	}
	guest, known := members.ByArchive(archive)
	switch {
	case !known:
		return misuse(fmt.Errorf("%.80q is no member of this node's alliance; `tidewater status` lists them", archive))
	case archive == host.Archive:
		return misuse(errors.New("a mirror beside its own node guards nothing: the member that is to host it runs this command"))
	}
	ip, ownPort, _ := net.SplitHostPort(host.PeerListen) // Load has checked it
	listen := net.JoinHostPort(ip, "0")
	if addr != "" {
		if err := roster.CheckAddr(addr); err != nil {
			return misuse(err)
		}
		if _, port, _ := net.SplitHostPort(addr); port == ownPort {
			return misuse(fmt.Errorf("port %s is your node's, and the mirror needs its own", port))
		}
		listen = config.ListenFor(addr)
	}
	folder := filepath.Join(dir, config.HostedDir, archive)
	if !config.IsMirror(folder) {
		if err := makeHosted(folder, config.Mirror{Archive: archive, Listen: listen, NodeKey: config.PublicKey(guest.Key)}, addr, host.Key.Public().(ed25519.PublicKey), members); err != nil {
			return err
		}
	}
	m, err := config.LoadMirror(folder)
	if err != nil {
		return err
	}
	if !m.NodeKey.Key().Equal(guest.Key) || addr != "" && m.Listen != listen {
		return fmt.Errorf("%s was made for another key of %s, or another address: move it out of %s first", folder, archive, config.HostedDir)
	}
	if err := renewCard(folder, host.Key.Public().(ed25519.PublicKey)); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, `%s hosts the mirror of %s. The node starts it %[7]s.
%[3]s
Next:
  1. Send %s to a steward, who runs: %s
  2. The operator of %[2]s then runs, with the folder of that node:
tidewater mirror use %[6]s --dir NODE_DIR
`, host.Archive, archive, hostIsTrusted, filepath.Join(folder, steward.CardFile), admitMirror, config.PublicKey(m.Key.Public().(ed25519.PublicKey)), tellNode(dir))
	return err
}

// renewCard has the card of a hosted mirror name its host, as one of release 0.4.0 does not.
func renewCard(folder string, host ed25519.PublicKey) error {
	card, err := steward.ReadCard(filepath.Join(folder, steward.CardFile))
	if err != nil {
		return err
	}
	if roster.IsNoAddr(card.Mirror.Addr) {
		card.Mirror.Addr = roster.HostedAddr(card.Mirror.Key, host)
	}
	return writeMirrorCard(folder, card.Mirror.Addr)
}

// makeHosted makes a mirror's folder whole before it gives it its name, since the node may start it at once.
func makeHosted(folder string, m config.Mirror, addr string, host ed25519.PublicKey, members *roster.Roster) error {
	hosted := filepath.Dir(folder)
	if err := vfs.MakeDir(hosted); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(hosted, ".")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	if _, err := createMirror(draft, m, addr, func(key ed25519.PublicKey) string { return roster.HostedAddr(key, host) }); err != nil {
		return err
	}
	if err := vfs.WriteFile(vfs.OS(draft), config.RosterFile, members.File()); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, folder), vfs.OS(hosted).SyncDir("."))
}

func useMirror(dir, keyText string, out io.Writer) error {
	var key config.PublicKey
	if err := key.UnmarshalText([]byte(keyText)); err != nil || key.Key() == nil {
		return misuse(fmt.Errorf("%.80q is not a key, as `tidewater mirror host` prints it", keyText))
	}
	cfg, members, err := loadMember(dir)
	if err != nil {
		return err
	}
	self, err := members.Own(cfg.Key)
	if err != nil {
		return err
	}
	if !key.Key().Equal(self.Mirror().Key) {
		return fmt.Errorf("nothing was changed: this node's roster gives %s no mirror with that key. A steward first runs `%s` with the host's card, and the node must then run to hear of it", cfg.Archive, admitMirror)
	}
	if err := config.SetMirror(dir, self.Mirror().Addr(), key); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "%s begins to fill its mirror %s. `tidewater status` says when that is in step.\n%s\n", cfg.Archive, tellNode(dir), hostIsTrusted)
	return err
}

// tellNode has the node in dir look at its folder again, and says when it will.
func tellNode(dir string) (when string) {
	if pid, err := config.Running(dir); err == nil && pid > 0 && syscall.Kill(pid, syscall.SIGHUP) == nil {
		return "now"
	}
	return "once you start or restart the node"
}
