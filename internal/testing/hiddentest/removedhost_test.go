package hiddentest

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
	"tidewater/internal/testing/clustertest"
)

func TestAHostedMirrorIsRemovedWithItsHost(t *testing.T) {
	h := startHosting(t)
	h.admit()
	if h.outlastsItsHost(h.guest) {
		t.Error("the mirror is still admitted")
	}
}

func TestAHostedMirrorIsRemovedThroughItsHostsOwnNode(t *testing.T) {
	h := startHosting(t)
	h.admit()
	if h.outlastsItsHost(h.host) {
		t.Error("the mirror is still admitted")
	}
}

func TestAHostedMirrorUnderAnotherNameIsRemovedWithItsHost(t *testing.T) {
	const addr = "127.0.0.250:1"
	h := startHosting(t, "--addr", addr)
	h.admit()
	if member, _ := h.rosterAtGuest().ByArchive(h.guest.Archive); member.Mirror().Addr() != addr {
		t.Errorf("the mirror is at %s", member.Mirror().Addr())
	}
	if h.outlastsItsHost(h.guest) {
		t.Error("the mirror is still admitted")
	}
}

func TestAReleasedHostedMirrorThatIsAdmittedAgainIsRemovedWithItsHost(t *testing.T) {
	h := startHosting(t)
	h.writeReleasedCard()
	h.admit()
	clustertest.MustRun(t, "mirror", "host", h.guest.Archive, "--dir", h.host.folder)
	h.admit()
	if h.outlastsItsHost(h.guest) {
		t.Error("the mirror is still admitted")
	}
}

func TestARemovalThatWasCutShortIsFinishedByTheNextCommand(t *testing.T) {
	t.Parallel()
	for _, command := range [][]string{{"remove", "a0001"}, {"submit"}} {
		t.Run(command[0], func(t *testing.T) {
			h := startHosting(t)
			online := []string{"steward", "--dir", h.book, "--url", h.guest.URL}
			clustertest.MustRun(t, append(online, "admit-mirror", h.card)...)
			book, err := steward.Open(h.book)
			check(t, err)
			check(t, book.Sign(roster.Step{Action: roster.Remove, Archive: h.host.Archive}))
			clustertest.MustRun(t, append(online, command...)...)
			if r := clustertest.Run(t, append(online, "admit-mirror", h.card)...); r.Code == 0 {
				t.Error("the mirror of a removed host was admitted again")
			}
			if member, _ := h.rosterAtGuest().ByArchive(h.guest.Archive); member.Mirror().Key != nil {
				t.Error("the mirror is still admitted")
			}
		})
	}
}

func TestAStewardWithAnOldRosterRefusesTheMirrorOfARemovedHost(t *testing.T) {
	h := startHosting(t)
	h.asAnotherSteward("remove", h.host.Archive)
	before := h.rosterAtGuest().Number
	r := clustertest.Run(t, "steward", "admit-mirror", h.card, "--dir", h.book, "--url", h.guest.URL)
	if r.Code == 0 || !strings.Contains(r.Stderr, "was removed") || h.rosterAtGuest().Number != before {
		t.Errorf("admit-mirror gave %+v", r)
	}
}

func TestARemovalSaysThatItsGuestsTakeNoWrites(t *testing.T) {
	h := startHosting(t)
	h.admit()
	if said := h.asAnotherSteward("remove", h.host.Archive); !strings.Contains(said, "to take writes again") {
		t.Errorf("remove said %q", said)
	}
}

// hosting is three members, of which one has made a mirror for another.
type hosting struct {
	t           *testing.T
	book, card  string
	guest, host node
}

func startHosting(t *testing.T, flags ...string) hosting {
	t.Parallel()
	c := clustertest.Start(t, 3)
	h := hosting{t: t, book: c.Dir, guest: nodeOf(t, c, 0), host: nodeOf(t, c, 1)}
	h.card = filepath.Join(h.host.folder, config.HostedDir, h.guest.Archive, steward.CardFile)
	clustertest.MustRun(t, append([]string{"mirror", "host", h.guest.Archive, "--dir", h.host.folder}, flags...)...)
	return h
}

// writeReleasedCard gives the mirror the card that release 0.4.0 did, which does not name its host.
func (h hosting) writeReleasedCard() {
	c, err := steward.ReadCard(h.card)
	check(h.t, err)
	check(h.t, steward.Card{Archive: c.Archive, Key: c.Key, Mirror: roster.Mirror{Key: c.Mirror.Key, Addr: roster.NoAddr(c.Mirror.Key)}}.Write(h.card))
}

func (h hosting) admit() { h.asAnotherSteward("admit-mirror", h.card) }

// asAnotherSteward runs a command, and leaves the steward's folder as it was.
func (h hosting) asAnotherSteward(command, arg string) (said string) {
	earlier, err := vfs.ReadFile(vfs.OS(h.book), config.RosterFile)
	check(h.t, err)
	said = clustertest.MustRun(h.t, "steward", command, arg, "--dir", h.book, "--url", h.guest.URL)
	check(h.t, vfs.WriteFile(vfs.OS(h.book), config.RosterFile, earlier))
	return said
}

func (h hosting) rosterAtGuest() *roster.Roster {
	var file string
	clustertest.Eventually(h.t, "the node serves its roster", func() bool {
		var status int
		status, file = h.guest.call(http.MethodGet, "/roster", h.guest.Token, "")
		return status == http.StatusOK
	})
	r, err := roster.ParseFile([]byte(file))
	check(h.t, err)
	return r
}

// outlastsItsHost reports whether the mirror stays admitted once its host is removed through a node.
func (h hosting) outlastsItsHost(through node) bool {
	clustertest.MustRun(h.t, "steward", "remove", h.host.Archive, "--dir", h.book, "--url", through.URL)
	clustertest.Eventually(h.t, "the guest knows of the removal", func() bool {
		_, stays := h.rosterAtGuest().ByArchive(h.host.Archive)
		return !stays
	})
	member, _ := h.rosterAtGuest().ByArchive(h.guest.Archive)
	return member.Mirror().Key != nil
}

func TestAnAdmittedMirrorGoesOnLearningItsHostsRosters(t *testing.T) {
	h := startHosting(t)
	folder, book := filepath.Dir(h.card), vfs.OS(h.book)
	at := func(dir string) *roster.Roster {
		seed, err := vfs.ReadFile(vfs.OS(dir), config.RosterFile)
		check(t, err)
		r, err := roster.Peek(vfs.OS(dir), seed)
		check(t, err)
		return r
	}
	clustertest.MustRun(t, "steward", "admit-mirror", h.card, "--dir", h.book, "--url", h.guest.URL)
	inStep := func() bool { return at(folder).Version() == at(h.book).Version() }
	clustertest.Eventually(t, "the mirror is admitted", inStep)

	// No running member hears of this step, so no link can bring it.
	clustertest.MustRun(t, "steward", "move", "a0002", "127.0.0.1:1", "--dir", h.book)
	moved, err := vfs.ReadFile(book, config.RosterFile)
	check(t, err)
	check(t, vfs.WriteFile(vfs.OS(h.host.folder), config.RosterFile, moved))
	clustertest.Eventually(t, "the mirror has the step", inStep)
}
